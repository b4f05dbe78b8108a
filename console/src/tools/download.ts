import { dateAndTime } from "../picture/words";

/** Hands the browser a file that is named for its kind and its first second. */
export function download(file: Blob, kind: string, fromMs: number, extension: string) {
  const name = `${kind}-${dateAndTime(fromMs).replace(" ", "T").replaceAll(":", "")}Z.${extension}`;
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
