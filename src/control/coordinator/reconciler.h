#pragma once

#include "control/drain/drain.h"
#include "control/fleet/leader_judge.h"
#include "control/recover/domain_troubles.h"
#include "control/recover/image_replicas.h"
#include "control/recover/recovery.h"
#include "control/recover/uncommitted_moves.h"
#include "control/safety/safety.h"
#include "control/staging/stager.h"
#include "control/state/reserves.h"

namespace gangway::control {

// The coordinator for one term: a loop that compares the ledger with what the racks report, and
// lets each part act on what has changed. A step never waits, and costs only as much as there are
// changes, racks and guests still to be moved. Loop only.
class Reconciler {
 public:
  Reconciler(const Settings& settings, Records& records, ledger::Election& election,
             ledger::Term term, net::Network& network)
      : cluster(settings, records, election, term, network) {}

  Task<> serve();  // until the term is over; then LeaderTerm::join() before destroying it

  const Time began = now();
  ClusterView cluster;
  UncommittedMoves uncommitted_moves{cluster};
  Recovery recovery{cluster, [this](const std::string& name) { return drain_of(name); }};
  DomainTroubles troubles{cluster};
  ImageReplicas images{cluster};

  // Administrators' changes are checked against each other's results, so they take turns.
  Task<Semaphore::Permit> await_turn();
  Time last_withdrawal = Time::min();  // an uncordon, or the cancellation of a drain
  // Each request that may yet lift a cordon keeps a copy, from before its first wait.
  const std::shared_ptr<void> lifting = std::make_shared<char>();
  bool is_lifting() const { return lifting.use_count() > 1; }
  OtherDrains other_drains(const std::string& drain) const;
  // A staging reserves no memory against a drain, but two stagings do not count on the same.
  OtherDrains other_drains_and_stagings(const std::string& staging) const;
  void hand_over_staging(proto::DrainRecord& adopting) const;  // see Stager::hand_over()
  bool awaits_staged_holders() const;                          // see Holders::is_awaited()
  std::string drain_of(const std::string& guest) const;        // the open one, or nothing
  Task<> await_new_rules();  // of groups; throws Error::kUnknown if old orders stay for long
  bool has_taken_up(const std::string& drain) const;
  // These two throw Error::kNotFound.
  const proto::DrainRecord& record_of(const std::string& drain) const;
  api::Drain progress(const std::string& drain, const SafetyEvidence& evidence = {}) const;

 private:
  void step(Changes changes);
  void step_drains(const Changes& changes);
  void step_stagings(std::map<std::string, RackSpec>& specs);
  void sync_racks();
  void limit_room(std::optional<uint64_t> room);
  void judge_leaders();
  void publish_silent_racks();
  void tidy_up();
  void store_clock();
  void note_former_hosts();
  std::vector<const std::string*> affected_guests(const Changes& changes);

  std::map<std::string, std::shared_ptr<Drain>> drains_;  // the open ones
  std::map<std::string, std::shared_ptr<Stager>> stagers_;
  std::deque<std::string> unexamined_;  // hosts that have changed
  LeaderJudge leader_judge_{cluster};
  Names repairing_racks_;
  Time repairs_listed_;
  std::optional<Reserves> reserves_;
  Time reserves_made_;
  std::optional<uint64_t> published_room_ = UINT64_MAX;  // no cap gives that
  Semaphore one_change_;
  SoleTask publishing_, removing_trials_, gc_;
  SoleTask pausing_, limiting_room_, noting_use_;
  SoleTask logging_notices_, storing_clock_, noting_former_hosts_;
};

}  // namespace gangway::control
