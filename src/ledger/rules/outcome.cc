#include "ledger/rules/outcome.h"

#include <algorithm>

namespace gangway::ledger {
namespace {

using proto::DrainRecord;

bool leaves_a_definition(const auto& drain_or_plan) {
  return std::ranges::count(drain_or_plan.definitions(), "", &api::Straggler::destination) > 0;
}

}  // namespace

bool misses_a_guest(DrainRecord::Kind kind,
                    const google::protobuf::RepeatedPtrField<api::Straggler>& gone) {
  return std::ranges::any_of(gone, [&](const api::Straggler& guest) {
    return kind != DrainRecord::RETURN_GUESTS || !guest.source().empty();
  });
}

std::string why_guests_are_amiss(const api::Drain& drain) {
  if (drain.moves().lost() > 0) return "has seen guests go down";
  if (drain.moves().unknown() > 0) return "has moved guests to a host that no longer answers";
  const bool has_routes = drain.kind() != DrainRecord::EMPTY_PLACES;
  if (leaves_a_definition(drain) || (has_routes && drain.moves().refused() > 0))
    return "has left guests behind";
  if (misses_a_guest(drain.kind(), drain.gone())) return "has not found every guest in its place";
  return "";
}

bool is_done(const api::Drain& drain) {
  return why_guests_are_amiss(drain).empty() &&
         (drain.kind() == DrainRecord::EMPTY_PLACES ? drain.safe_to_switch_off()
                                                    : drain.result() == DrainRecord::DRAINED);
}

bool would_be_done(DrainRecord::Kind kind, const api::Plan& plan) {
  const auto is_refused = [](const api::PlannedMove& move) { return !move.refused().empty(); };
  return plan.obstacles().empty() && !leaves_a_definition(plan) &&
         !misses_a_guest(kind, plan.gone()) &&
         std::ranges::count_if(plan.moves(), is_refused) <= plan.shut_down_size();
}

}  // namespace gangway::ledger
