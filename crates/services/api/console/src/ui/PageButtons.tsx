import type { VNode } from "preact";

interface PageButtonsProps {
  /** The cursor of each page after the first, up to the current one. */
  cursors: string[];
  nextCursor: string | null | undefined;
  onChange: (cursors: string[]) => void;
}

/** The buttons use `aria-disabled`, because a `disabled` button loses the keyboard focus. */
export const PageButtons = ({ cursors, nextCursor, onChange }: PageButtonsProps): VNode => (
  <span class="controls">
    <button aria-disabled={cursors.length === 0} onClick={() => onChange(cursors.slice(0, -1))}>
      Newer
    </button>
    <button aria-disabled={!nextCursor} onClick={() => onChange(nextCursor ? [...cursors, nextCursor] : cursors)}>
      Older
    </button>
  </span>
);
