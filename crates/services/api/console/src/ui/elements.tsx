// Generic elements. Strings always become text nodes, never markup.

import type { ComponentChildren, VNode } from "preact";

export const Alert = ({ children }: { children: ComponentChildren }): VNode => <p role="alert">{children}</p>;

/** A description list. It omits the values that are `false`, `null` or `undefined`. */
export function Fields({ values }: { values: Record<string, ComponentChildren> }): VNode {
  const fields = Object.entries(values).filter(([, value]) => (value ?? false) !== false);
  return (
    <dl>
      {fields.map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

interface TableProps<Row> {
  rows: Row[];
  /** A row keeps its elements, and so the keyboard focus, for as long as its key is in the table. */
  getKey: (row: Row, index: number) => string | number;
  columns: Record<string, (row: Row) => ComponentChildren>;
}

export function Table<Row>({ rows, getKey, columns }: TableProps<Row>): VNode {
  return (
    <table>
      <thead>
        <tr>
          {Object.keys(columns).map((name) => (
            <th key={name}>{name}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <tr key={getKey(row, index)}>
            {Object.entries(columns).map(([name, renderCell]) => (
              <td key={name} data-label={name}>
                {renderCell(row)}
              </td>
            ))}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** It takes the focus, so that the keyboard can scroll it. */
export const ScrollArea = ({ label, children }: { label: string; children: ComponentChildren }): VNode => (
  <div class="scroll" role="group" aria-label={label} tabIndex={0}>
    {children}
  </div>
);

interface FormProps {
  onSubmit: (fields: Record<string, string>) => void;
  children: ComponentChildren;
}

/** A form of text fields. */
export const Form = ({ onSubmit, children }: FormProps): VNode => (
  <form
    onSubmit={(event) => {
      event.preventDefault();
      onSubmit(Object.fromEntries(new FormData(event.currentTarget)) as Record<string, string>);
    }}
  >
    {children}
  </form>
);

interface SelectProps {
  label: string;
  value: string;
  options: (string | number)[];
  /** The label of an additional option with the empty value. */
  emptyLabel?: string;
  formatOption?: (option: string | number) => string;
  onChange: (value: string) => void;
}

export const Select = ({ label, value, options, emptyLabel, formatOption = String, onChange }: SelectProps): VNode => (
  <label>
    {label}
    <select name={label} value={value} onChange={(event) => onChange(event.currentTarget.value)}>
      {emptyLabel && <option value="">{emptyLabel}</option>}
      {options.map((option) => (
        <option key={option} value={String(option)}>
          {formatOption(option)}
        </option>
      ))}
    </select>
  </label>
);
