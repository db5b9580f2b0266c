/** @import { Dispute } from "./api.js" */
import { createLiveTable } from "./dom.js";
import { RECORD_COLUMNS } from "./explorer.js";
import { ABSENT, formatCount, formatDateTime } from "./format.js";

/** @param {Dispute} dispute */
function describeBondMove({ venue_bond_change: change }) {
  return change === 0 ? ABSENT : `${formatCount(Math.abs(change))} to the ${change > 0 ? "venue" : "challenger"}`;
}

export const renderDisputes = createLiveTable({
  id: "disputes",
  title: "Latest disputes",
  emptyText: "The console has found no challenged claim.",
  columns: [
    ...RECORD_COLUMNS,
    { title: "Time", isNumeric: true, createCell: (dispute) => formatDateTime(dispute.wall_time_ms) },
    { title: "Bond moved", isNumeric: true, createCell: describeBondMove },
  ],
});
