import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { ScrollArea } from "./elements";

interface ChartProps {
  label: string;
  height: number;
  /** The CSS class of each series, by its name. */
  legend: Record<string, string>;
  renderShapes: (width: number) => ComponentChildren;
  /** The same values as text, for the keyboard and for screen readers. */
  renderTable: () => ComponentChildren;
}

/** An SVG image whose unit is the CSS pixel, so that its text has the same size on every screen. */
export function Chart({ label, height, legend, renderShapes, renderTable }: ChartProps): VNode {
  const container = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
  const [isTableOpen, setTableOpen] = useState(false);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => setWidth(entry?.contentRect.width ?? 0));
    if (container.current) observer.observe(container.current);
    return () => observer.disconnect();
  }, []);
  return (
    <div ref={container}>
      <p class="legend">
        {Object.entries(legend).map(([name, series]) => (
          <span key={name} class={series}>
            {name}
          </span>
        ))}
      </p>
      <svg height={height} role="img" aria-label={label}>
        {width > 0 && renderShapes(width)}
      </svg>
      <details onToggle={(event) => setTableOpen(event.currentTarget.open)}>
        <summary>{label}, as a table</summary>
        {isTableOpen && <ScrollArea label={label}>{renderTable()}</ScrollArea>}
      </details>
    </div>
  );
}
