-- For DuckDB. Load it with `.read docs/history.sql`, and then:
--   FROM reports('/var/lib/coastpic/history/*/*/*.parquet') WHERE mmsi = 235000001 ORDER BY time_ms;

-- Each report once, as its home region logged it. history.md says how exact the numbers are.
CREATE MACRO reports(files) AS TABLE
    SELECT
        site, time_ms, label, lat, lon, ve, vn,
        [
            cov_ee_digits * pow(10, cov_ee_exponent),
            cov_en_digits * pow(10, cov_en_exponent),
            cov_eve_digits * pow(10, cov_eve_exponent),
            cov_evn_digits * pow(10, cov_evn_exponent),
            cov_nn_digits * pow(10, cov_nn_exponent),
            cov_nve_digits * pow(10, cov_nve_exponent),
            cov_nvn_digits * pow(10, cov_nvn_exponent),
            cov_veve_digits * pow(10, cov_veve_exponent),
            cov_vevn_digits * pow(10, cov_vevn_exponent),
            cov_vnvn_digits * pow(10, cov_vnvn_exponent)
        ] AS cov,
        existence, nullif(mmsi, 0) AS mmsi, nullif(name, '') AS name, logged_ms, verdict
    FROM read_parquet(files);
