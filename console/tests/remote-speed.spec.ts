import { expect, test } from "@playwright/test";
import { flagBits } from "../src/cluster/frames";
import { passes, usualFilters } from "../src/picture/filters";
import type { Vessel } from "../src/picture/fleet";
import * as words from "../src/picture/words";

// C-1032: it was "0.0 kn", and the filter for stopped vessels hid it.
test("a remote vessel whose fix states no speed is not taken for stopped", () => {
  const still = (flags: number, status?: number) => ({ lat: 50, lon: -1, ve: 0, vn: 0, flags, status }) as Vessel;
  const vessels = [still(flagBits.remote), still(flagBits.remote, 5), still(0)];
  expect(vessels.map(words.speed)).toEqual(["— kn", "0.0 kn", "0.0 kn"]);
  expect(vessels.map((vessel) => passes(vessel, { ...usualFilters, stopped: false }))).toEqual([true, false, false]);
});
