#pragma once

#include "control/coordinator.h"

namespace gangway::control {

// The requests about drains. coordinator.h has the rules for every call.
class DrainApi {
 public:
  explicit DrainApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  // Throws kConflict if the request's deadline cannot be met, and says what cap would meet it.
  // These two throw kConflict if the store cannot spare its members in those places.
  Task<api::Drain> start_drain(api::DrainRequest request, std::string actor);
  Task<api::Plan> plan_drain(api::DrainRequest request);
  Task<api::Drain> watch_drain(api::WatchDrain request);
  Task<api::Drain> update_drain(api::UpdateDrain request, std::string actor);
  // Asks the store's members whether they vote, if that decides whether this drain (or any, if none
  // is named) is safe. Call it before the next two. A Task does so itself.
  Task<> refresh_quorum(std::string drain = "");
  api::DrainList list_drains();  // pass each to check_may_say() before a client sees it
  api::Report report(const std::string& drain);
  // A backup of the store calls a place safe that has guests again, until hosts dispute it. Throws
  // Error::kUnknown if the drain is called safe before they have had the time. A Task waits
  // instead.
  void check_may_say(const api::Drain& progress) const;

 private:
  Task<api::Drain> confirmed_progress(std::string drain);

  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
  ledger::Ledger& ledger_ = records_.ledger;
};

}  // namespace gangway::control
