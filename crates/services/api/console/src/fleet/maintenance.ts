// The centers that an operator has taken out of service.

import { useOverview } from "../session";

export function useCentersInMaintenance(): number[] {
  const { maintenance, time_ms: timeMs } = useOverview();
  return (maintenance ?? []).filter((period) => period.start_ms <= timeMs).map((period) => period.node);
}
