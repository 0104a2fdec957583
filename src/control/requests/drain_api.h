#pragma once

#include "control/coordinator/coordinator.h"
#include "control/safety/safety.h"
#include "control/state/places.h"

namespace gangway::control {

// The requests about drains. coordinator.h has the rules for every call.
class DrainApi {
 public:
  explicit DrainApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  // Throws kConflict if the request's deadline cannot be met, and says what cap would meet it.
  // These two throw kConflict if the store cannot spare its members in those places.
  // The holds are taken or lifted for `holder`. `check_wanted` is called last, and throws if the
  // drain is no longer wanted.
  Task<api::Drain> start_drain_for(api::DrainRequest request, std::string actor, Holder holder,
                                   std::function<void()> check_wanted);
  Task<api::Drain> start_drain(api::DrainRequest request, const std::string& actor) {
    return start_drain_for(std::move(request), actor, {actor}, [] {});
  }
  Task<api::Plan> plan_drain(api::DrainRequest request, std::string owner = "");
  Task<api::Drain> watch_drain(api::WatchDrain request);
  Task<api::Drain> update_drain(api::UpdateDrain request, std::string actor);
  Task<api::DrainList> move_first(api::VmNames request, std::string actor);  // returns their drains
  // These two call a place safe only on evidence that they have gathered themselves.
  Task<api::DrainList> confirmed_list();
  Task<api::Report> confirmed_report(std::string drain);
  // Asks where the guests of a finished `vm move` or return are now, and puts that into `gone`.
  // Every answer about one drain has had this. A list has `gone` as it was when each drain ended.
  Task<> look_again(api::Drain& progress);
  // These two ask nobody, and are for metrics. Without evidence, they may call a safe place unsafe.
  api::DrainList list_drains(const SafetyEvidence& evidence = {});
  api::Report report(const std::string& drain, const SafetyEvidence& evidence = {});

 private:
  Task<SafetyEvidence> ask_about(std::string drain);  // or about all, if that is empty
  Task<api::Drain> confirmed_progress(std::string drain);
  // A backup of the store calls a place safe that has guests again, until hosts dispute it. Throws
  // Error::kUnknown if the drain is called safe before they have had the time.
  void check_may_say(const api::Drain& progress) const;

  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
  ledger::Ledger& ledger_ = records_.ledger;
};

}  // namespace gangway::control
