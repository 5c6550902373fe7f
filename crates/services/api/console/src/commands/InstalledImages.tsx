// The image that each satellite has loaded last.

import type { VNode } from "preact";
import { NodeLabel } from "../fleet/names";
import { usePolledQuery } from "../session";
import type { CommandPage } from "../types";
import { Table } from "../ui/elements";
import { Panel } from "../ui/Panel";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";
import { CommandLink, UnreadCentersAlert } from "./labels";

const POLL_INTERVAL_MS = 4000;

interface SoftwareLoad {
  command: string;
  image: { digest: string };
  outcome: string | null;
  time_ms: number;
}

interface InstalledImage {
  satellite: number;
  image: { digest: string } | null;
  unknown_cause: keyof typeof UNKNOWN_CAUSES | null;
  last_load: SoftwareLoad | null;
  uncertain_load: SoftwareLoad | null;
}

const UNKNOWN_CAUSES = {
  "no-load": "no load has succeeded",
  "uncertain-load": "a later load may have started",
  "lost-disk": "it has lost its disk",
};

/** It is absent until a load may have started on any satellite. */
export function InstalledImages(): VNode | null {
  const query = usePolledQuery<{ items: InstalledImage[] } & Pick<CommandPage, "unread_logs">>("images", {
    refetchInterval: POLL_INTERVAL_MS,
  });
  const { items = [], unread_logs = [] } = query.data ?? {};
  if (items.every((row) => row.unknown_cause === "no-load")) return null;
  return (
    <Panel id="images" title="Installed images" query={query}>
      <UnreadCentersAlert centers={unread_logs.map(({ center }) => center)} />
      <Table
        rows={items}
        getKey={(row) => row.satellite}
        columns={{
          Satellite: (row) => <NodeLabel node={row.satellite} />,
          Image: ({ image, unknown_cause }) =>
            unknown_cause ? (
              <>
                <Status severity="neutral" text="unknown" /> {UNKNOWN_CAUSES[unknown_cause]}
              </>
            ) : (
              <code>{image?.digest}</code>
            ),
          "Last success": ({ last_load: load }) =>
            load && (
              <>
                <Load load={load} /> <Time timeMs={load.time_ms} />
              </>
            ),
          "Later load": ({ uncertain_load: load }) => load && <Load load={load} />,
        }}
      />
    </Panel>
  );
}

const Load = ({ load }: { load: SoftwareLoad }): VNode => (
  <>
    <CommandLink id={load.command} /> {load.outcome ?? "no outcome yet"}
  </>
);
