// Signatures that failed to be logged after their review had been closed.

import { createContext, type VNode } from "preact";
import { Alert } from "../ui/elements";

/** Reports the description of such a failure. */
export const FailureContext = createContext<(description: string) => void>(() => undefined);

export function FailureAlerts({ failures, onDismiss }: { failures: string[]; onDismiss: () => void }): VNode | null {
  if (failures.length === 0) return null;
  return (
    <div id="signing-failures">
      {failures.map((description, index) => (
        <Alert key={index}>{description}</Alert>
      ))}
      <button onClick={onDismiss}>Dismiss</button>
    </div>
  );
}
