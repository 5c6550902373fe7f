import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

interface ChartProps {
  label: string;
  height: number;
  /** The CSS class of each series, by its name. */
  legend: Record<string, string>;
  renderShapes: (width: number) => ComponentChildren;
}

/** An SVG image whose unit is the CSS pixel, so that its text has the same size on every screen. */
export function Chart({ label, height, legend, renderShapes }: ChartProps): VNode {
  const container = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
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
    </div>
  );
}
