/** @import { Dispute } from "./api.js" */
import { createHeading, createNote, createTable, updateChildren } from "./dom.js";
import { RECORD_COLUMNS } from "./explorer.js";
import { ABSENT, formatCount } from "./format.js";

/** @param {Dispute} dispute */
function describeBondMove({ venue_bond_change: change }) {
  return change === 0 ? ABSENT : `${formatCount(Math.abs(change))} to the ${change > 0 ? "venue" : "challenger"}`;
}

/** @param {Dispute[]} disputes */
export function renderDisputes(disputes) {
  const columns = [...RECORD_COLUMNS, { title: "Bond moved", isNumeric: true, createCell: describeBondMove }];
  updateChildren(
    "disputes",
    createHeading("Latest disputes"),
    disputes.length > 0 ? createTable(disputes, columns) : createNote("No claim has been challenged."),
  );
}
