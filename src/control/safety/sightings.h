// Where the guests of a `vm move` or a return are now, as their hosts say when they are asked. The
// checks of a request, its dry run, its result and every later answer about it go by this look, and
// never by what has been moved. See journal/exit-statuses.md. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "control/state/routes.h"

namespace gangway::control {

struct Sighting {
  enum Kind {
    kArrived,    // it runs at its route's destination
    kElsewhere,  // it runs on another host
    kStopped,    // it runs nowhere
    kUnknown,    // a host that may run it has not answered, or the route names no guest
  };
  ledger::Route route;
  Kind kind = kUnknown;
  std::string host;  // that runs it, or has not answered
};
using Sightings = std::vector<Sighting>;

// One for each route. It waits a few seconds for a silent host. The caller must then confirm that
// its term has lasted, since an ended term lists no domain.
Task<Sightings> look_at_guests(ClusterView& cluster, proto::DrainRecord drain);

// Looks only at the guests that a new drain would not move. Throws Error::kConflict if it is not
// known whether one of them runs.
Task<Sightings> look_at_guests_without_moves(ClusterView& cluster, proto::DrainRecord draft);

// All the guests that have not arrived, as in api::Drain::gone, without those that `progress` names
// in another list.
google::protobuf::RepeatedPtrField<api::Straggler> gone_guests(const Records& records,
                                                               const Sightings& sightings,
                                                               const api::Drain& progress = {});
// Puts those into `progress`, as far as they fit.
void update_gone_guests(const Records& records, const Sightings& sightings, api::Drain& progress);

// It completes "it waits for". Empty if every host has answered.
std::string awaited_answer(const Sightings& sightings);

}  // namespace gangway::control
