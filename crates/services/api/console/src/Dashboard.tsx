import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { CampaignList } from "./commands/Campaigns";
import { CommandAlerts } from "./commands/CommandAlerts";
import { CommandDialog } from "./commands/CommandDialog";
import { CommandList } from "./commands/CommandList";
import { InstalledImages } from "./commands/InstalledImages";
import { OutageAlerts, QuorumStatus, StationTable } from "./fleet/health";
import { PassChart } from "./fleet/PassChart";
import { PlannerAlerts, PlannerStatus, PlannerTables } from "./fleet/planner";
import { CenterTable, ForkReport, SatelliteTable } from "./fleet/tables";
import { VoteChart } from "./fleet/VoteChart";
import { Lookup } from "./lookup/Lookup";
import { OverviewContext, useOverview, usePolledQuery, useSession } from "./session";
import { FailureAlerts, FailureContext } from "./signing/Failures";
import type { Overview } from "./types";
import { Alert, Fields } from "./ui/elements";
import { Panel, Placeholder, useLastError } from "./ui/Panel";
import { Time } from "./ui/Time";

const OVERVIEW_INTERVAL_MS = 1000;
const PLAN_END_WARNING_MS = 48 * 3_600_000;

export function Dashboard(): VNode {
  const query = usePolledQuery<Overview>("overview", { refetchInterval: OVERVIEW_INTERVAL_MS });
  const error = useLastError(query);
  const [failures, setFailures] = useState<string[]>([]);
  if (!query.data) return <Placeholder error={error} />;
  const { age_ms, head, head_age_ms, forks, planner, outages } = query.data;
  const source = { query, sourceAgeMs: age_ms };
  const headSource = { query, sourceAgeMs: Math.max(age_ms, head_age_ms ?? Infinity) };
  return (
    <OverviewContext.Provider value={query}>
      <main>
        <FailureAlerts failures={failures} onDismiss={() => setFailures([])} />
        <Panel id="summary" title="Fleet" {...headSource}>
          <Summary />
        </Panel>
        {forks.length > 0 && (
          <Panel id="forks" title="Forks" {...source}>
            {forks.map((fork) => (
              <ForkReport key={`${fork.center}:${fork.epoch}`} fork={fork} />
            ))}
          </Panel>
        )}
        <CampaignList />
        <CommandList />
        <Lookup />
        <Panel id="centers" title="Centers" {...source}>
          <CenterTable />
        </Panel>
        <Panel id="stations" title="Stations" {...source}>
          <StationTable />
        </Panel>
        {planner && (planner.state !== "unused" || !!outages?.length) && (
          <Panel id="planner" title="Planner" {...source}>
            <PlannerTables />
          </Panel>
        )}
        <Panel id="votes" title="Root blocks in flight" {...headSource}>
          <VoteChart />
          <Fields values={{ [`Final head #${head.height}`]: <code>{head.hash}</code> }} />
        </Panel>
        <Panel id="satellites" title="Satellites" {...source}>
          <SatelliteTable />
        </Panel>
        <InstalledImages />
        <PassChart />
      </main>
      <FailureContext.Provider value={(description) => setFailures((earlier) => [...earlier, description])}>
        <CommandDialog />
      </FailureContext.Provider>
    </OverviewContext.Provider>
  );
}

function Summary(): VNode {
  const { time_ms, head, blocks_in_flight, centers } = useOverview();
  const { clock_speed } = useSession();
  const planEndMs = Math.min(...centers.map(({ gateway }) => gateway?.plan.ends_at ?? Infinity));
  const proposer = head.view.rank === 0 ? "sequencer" : `rank ${head.view.rank}`;
  return (
    <>
      <Fields
        values={{
          Time: <Time timeMs={time_ms} hasOffset={false} />,
          "Root head": `#${head.height}`,
          Proposer: head.height === 0 ? "no block yet" : `${proposer}, term ${head.view.term}`,
          Quorum: <QuorumStatus />,
          Planner: <PlannerStatus />,
          "Accelerated clock": clock_speed !== 1 && `${clock_speed}×; UTC runs ahead of the wall clock`,
        }}
      />
      <OutageAlerts />
      <PlannerAlerts />
      {planEndMs - time_ms < PLAN_END_WARNING_MS && (
        <Alert>
          The contact plan {planEndMs > time_ms ? "ends" : "ended"} at <Time timeMs={planEndMs} />. Extend it with{" "}
          <code>orbital plan update</code>.
        </Alert>
      )}
      {blocks_in_flight === null && (
        <Alert>No gateway answers. Newer root heads and outcomes may exist in orbit.</Alert>
      )}
      <CommandAlerts />
    </>
  );
}
