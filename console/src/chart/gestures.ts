import type { Camera } from "./camera";

export interface Pointing {
  click(xPx: number, yPx: number, withinPx?: number): void;
  hover(xPx: number, yPx: number): void;
}

const dragFromPx = 6;
const fingerPx = 26;
const [keyPanPx, finePanPx] = [120, 8];

/** Lets the operator drag, pinch, scroll and type to move the chart. */
export function listenForGestures(surface: HTMLElement, camera: Camera, pointing: Pointing) {
  const pressed = new Map<number, [number, number]>();
  let dragged = false;

  surface.onpointerdown = (event) => {
    if (event.button !== 0) return;
    surface.setPointerCapture(event.pointerId);
    dragged = pressed.size > 0;
    pressed.set(event.pointerId, [event.offsetX, event.offsetY]);
  };
  surface.onpointermove = ({ pointerId, offsetX: x, offsetY: y }) => {
    const last = pressed.get(pointerId);
    if (!last) return pointing.hover(x, y);
    dragged ||= Math.hypot(x - last[0], y - last[1]) >= dragFromPx;
    if (!dragged) return;
    const other = [...pressed.values()].find((point) => point !== last);
    const spreadPx = (point: [number, number]) =>
      other ? Math.hypot(point[0] - other[0], point[1] - other[1]) + 1 : 1;
    if (other) camera.zoomBy(Math.log2(spreadPx([x, y]) / spreadPx(last)), ...other);
    else camera.pan(x - last[0], y - last[1]);
    pressed.set(pointerId, [x, y]);
  };
  surface.onpointerup = (event) => {
    const withinPx = event.pointerType === "touch" ? fingerPx : undefined;
    if (pressed.delete(event.pointerId) && !dragged) pointing.click(event.offsetX, event.offsetY, withinPx);
  };
  surface.onpointercancel = (event) => pressed.delete(event.pointerId);
  surface.ondblclick = (event) => camera.zoomBy(1, event.offsetX, event.offsetY);
  surface.onwheel = (event) => {
    event.preventDefault();
    const px = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : 30);
    camera.zoomBy(Math.max(-1, Math.min(1, -px / 250)), event.offsetX, event.offsetY);
  };
  surface.onkeydown = ({ key, shiftKey }) => {
    // The keyboard points at the centre of the chart.
    const centre = [camera.widthPx / 2, camera.heightPx / 2] as const;
    if (key === "Enter") pointing.click(...centre);
    const right = Number(key === "ArrowLeft") - Number(key === "ArrowRight");
    const down = Number(key === "ArrowUp") - Number(key === "ArrowDown");
    if (!right && !down) return;
    const stepPx = shiftKey ? finePanPx : keyPanPx;
    camera.pan(right * stepPx, down * stepPx);
    pointing.hover(...centre);
  };
}
