#pragma once

#include "control/plan/forecast.h"
#include "control/plan/plan.h"
#include "control/staging/pass_watchdog.h"
#include "control/staging/staged_hosts.h"

namespace gangway::control {

// Carries out one staging: it plans each round as a dry run does, has the passes made, stores their
// results, and ends the staging when that is cancelled or expires. If a drain adopts the staging,
// it only sees the last passes out, and follows the holders. journal/staging-control.md has the
// reasons. Loop only.
class Stager : public std::enable_shared_from_this<Stager> {
 public:
  Stager(ClusterView& cluster, std::string id, std::function<OtherDrains()> others)
      : cluster_(cluster), id_(std::move(id)), others_(std::move(others)) {}

  void step(std::map<std::string, RackSpec>& specs);  // after the drains have added theirs
  bool is_over() const;
  bool is_at_work() const;  // it is open, and its round has not ended
  PassWatchdog& watchdog() { return watchdog_; }
  bool awaits_holders() const { return holders_.is_awaited(record().staging()); }

  api::Drain progress() const;
  // Adds what is not stored yet, and the failures since it began, for a drain that adopts it.
  void hand_over(proto::Staging& staging) const;

 private:
  const proto::DrainRecord& record() const {  // empty if it is unreadable
    return value_at(cluster_.ledger.drains.readable(), id_).record;
  }
  bool has_expired() const;
  bool is_ending() const;
  void note(const Passes::Ended& ended);
  void add_news(proto::Staging& staging) const;
  void take_next_step();
  void start(std::string what, Task<> (Stager::*body)());
  // Stores the news, and what `change` does to the record, unless that has finished. `change`
  // returns the text of an event, or nothing.
  Task<> store(std::function<std::string(proto::DrainRecord&)> change);
  Task<> plan();
  Task<> store_news();
  Task<> review() { return holders_.review(record()); }
  Task<> end_round();
  Task<> finish();

  ClusterView& cluster_;
  const std::string id_;
  const std::function<OtherDrains()> others_;
  const Time began_ = now();
  Passes passes_{cluster_};
  PassWatchdog watchdog_{cluster_};
  StagedHosts holders_{cluster_};
  SoleTask task_;  // all of the above, so that no two write at once
  uint32_t planned_round_ = 0;
  std::vector<std::string> planned_for_;  // the guests that its places had then

  int plans_ = 0;               // of that round
  bool may_do_better_ = false;  // with another plan
  bool has_just_reviewed_ = false;
  Time last_result_;
  Time stored_ = now();

  // The record may lack these. They are totals and results, so storing them twice does no harm.
  proto::PageCounts pages_ = record().staging().pages();
  std::map<std::string, Passes::Ended> results_;  // by guest, since the last plan
  uint64_t news_ = 0, stored_news_ = 0;
  bool saw_failure_ = false;

  Forecast forecast_;
  std::map<std::string, api::Uplink> uplinks_at_start_;
  std::map<std::string, Time> strays_until_;  // by rack: passes that were given up may still send
};

}  // namespace gangway::control
