// The store's part of the upgrade from protocols 5 and 6. Loop only.
//
// Those kept a record of every running domain, and a note on its host that let libvirt start it
// only with the ledger's permission. The upgrade ends each such pair as if it were a move:
//
//   a record, or a leftover --coordinator--> a MoveRecord with a Verdict, for one host
//   a note ---------that host's daemon-----> a move file (daemon/old_notes.h)
//
// The host then settles the file as any other. So a verdict waits for a host that is off, and a
// domain that has none stays fenced until `gangway vm settle`.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Throws Error::kInvalid if such a domain is moving. Only the old daemons can end that move.
// A backup's move passes, since its outcome is lost anyway. So this first waits for the store's
// probation, in which a backup is recognised.
Task<> refuse_old_moves(const Records& records);

// The address of each other control host, by name. It is empty if that host has published none.
using OtherControls = std::function<std::map<std::string, std::string>()>;

// Returns once the store has no such record, or the term is over. It first waits until all those
// hosts run this release. Throws as refuse_old_moves().
Task<> convert_old_domains(ClusterView& cluster, OtherControls others);

}  // namespace gangway::control
