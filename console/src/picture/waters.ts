// The waters whose alerts this desk is told of. They stay as chosen, wherever the chart is moved.
import type { Bounds, Coast } from "../cluster/messages";

const key = ({ name }: Coast) => `coastpic.waters.${name}`;

/** Undefined stands for the whole coast. They are kept for this tab, so the next watch does not inherit them unawares. */
export const savedWaters = (coast: Coast): Bounds | undefined =>
  JSON.parse(sessionStorage.getItem(key(coast)) ?? "null") ?? undefined;

export const saveWaters = (coast: Coast, waters?: Bounds) =>
  sessionStorage.setItem(key(coast), JSON.stringify(waters ?? null));
