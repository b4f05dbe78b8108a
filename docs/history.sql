-- For DuckDB. Load it with `.read docs/history.sql`, and then:
--   FROM reports('/var/lib/coastpic/data/history/*/*/*.parquet') WHERE mmsi = 235000001 ORDER BY time_ms;

-- Each report once, as its site's sector logged it. Positions have 7 decimal places, speeds 3, existence 4 and headings 2.
-- An element of the covariance is digits × 10^exponent, to at least four digits. An mmsi, a seen_ms or a fix_ms of 0 is none.
-- The files also have the other particulars, and the report's record in the log (sequence) and place in that record.
-- logged_ms is the record's own stamp; the log's clock, which an export gives, is the running maximum of those.
-- remainders is empty if the columns are exact. Otherwise it holds 16 zigzag varints, for lat, lon, ve, vn, existence,
-- the covariance and the heading, each to be added to the bits of its column's float64 to give the one that was sent.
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
        existence, nullif(mmsi, 0) AS mmsi, nullif(name, '') AS name, logged_ms, verdict, nullif(fix_ms, 0) AS fix_ms
    FROM (
        FROM read_parquet(files, union_by_name = true)
        UNION ALL BY NAME -- older files lack this column
        SELECT 0::BIGINT AS fix_ms WHERE false
    );

-- Each track of each revision 0 (final is false) and each final. Its covariance is never smaller than the one that was shown.
CREATE MACRO tracks(files) AS TABLE
    SELECT
        time_ms, final, id, lat, lon, ve, vn,
        [
            e * e, e * n * correlation_e_n, e * u * correlation_e_ve, e * v * correlation_e_vn,
            n * n, n * u * correlation_n_ve, n * v * correlation_n_vn,
            u * u, u * v * correlation_ve_vn,
            v * v
        ] AS cov,
        existence, nullif(mmsi, 0) AS mmsi, nullif(heading_deg, -0.01) AS heading_deg, nullif(status, -1) AS status, seen_ms,
        list_filter(
            ['dark', 'coasting', 'ambiguous', 'disputed', 'mmsi_conflict', 'distress', 'unconfirmed', 'unchecked', 'reacquired', 'border',
                'manual', 'remote'],
            lambda name, place: (flags >> (place - 1)) & 1 = 1
        ) AS flags,
        regexp_extract_all(was, '[^ ]+') AS was, particulars ->> 'name' AS name, particulars,
        [extent_ee, extent_en, extent_nn] AS extent, witnesses, nullif(bound_m, 0) AS bound_m,
        nullif(part_of, '') AS part_of, regexp_extract_all(maybe_was, '[^ ]+') AS maybe_was
    FROM (
        SELECT *, sigma_e::DOUBLE AS e, sigma_n::DOUBLE AS n, sigma_ve::DOUBLE AS u, sigma_vn::DOUBLE AS v
        FROM (
            FROM read_parquet(files, union_by_name = true)
            UNION ALL BY NAME -- older files lack these columns, which are then null
            SELECT 0 AS extent_ee, 0 AS extent_en, 0 AS extent_nn, 0 AS witnesses, 0 AS bound_m, '' AS part_of, '' AS maybe_was WHERE false
        )
    )
    WHERE (flags >> 23) & 1 = 0; -- the other rows are late fixes, which trails read: `reports` has them with their fix_ms
