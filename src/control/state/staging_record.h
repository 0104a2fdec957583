// What follows from a staging's record alone. A staging is a DrainRecord that has no `places` and
// no `routes`, so nothing takes it for a drain: it cordons no host, and makes none safe.
#pragma once

#include <ranges>

#include "control/state/records.h"
#include "ledger/rules/staging.h"
#include "proto/api.pb.h"

namespace gangway::control {

using ledger::is_staging;

inline bool is_ready(const proto::Staging& staging) {
  return staging.ended_round() == staging.round();
}

// The drain that a staging prepares, to be planned.
proto::DrainRecord as_drain(proto::DrainRecord staging);

// The running and paused stagings that have a host in common with the drain.
std::vector<const proto::DrainRecord*> stagings_touching(const Records& records,
                                                         const proto::DrainRecord& drain);

// Gives a draft the gang of the staging that has done most for it. It
// returns false unless the drain empties a whole place of one: the pages of a rack must not be
// erased for the drain of a single host.
bool adopt_staging(const Records& records, proto::DrainRecord& draft);
void cancel_staging(const Records& records, const std::string& id, etcd::Transaction& transaction);
// Cancels the other stagings whose places this drain empties.
void cancel_overtaken_stagings(const Records& records, const proto::DrainRecord& drain,
                               etcd::Transaction& transaction);

// Replaces the staging's guests with the plan's. One whose ends stay the same keeps its result.
void apply_plan(const Records& records, const api::Plan& plan, proto::Staging& staging);

// The racks that a staging has entered, and that its drain could enter now.
class StagedRacks {
 public:
  StagedRacks(const Records& records, const proto::DrainRecord& drain);

  auto names() const { return std::views::keys(open_hosts_); }
  // These two are about the rack of the guest's pages.
  bool can_take(const proto::StagedGuest& guest) const;
  bool is_small(const proto::StagedGuest& guest) const;  // as in PlanRequest::Waiting

 private:
  uint32_t open_hosts(const proto::StagedGuest& guest) const;

  const Records& records_;
  const uint32_t copies_;
  Records::Counts open_hosts_;  // by rack: those that the drain leaves uncordoned
};

api::Staged summarise_staging(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::control
