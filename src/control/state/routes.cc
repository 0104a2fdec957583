#include "control/state/routes.h"

#include "ledger/rules/rack_identity.h"

namespace gangway::control {
namespace {

constexpr int kMaxSubjects = 8;
constexpr int kMaxGone = 500;  // they go into the drain's record

}  // namespace

bool will_be_cordoned(const Records& records, const proto::DrainRecord& drain,
                      const std::string& host) {
  const bool has_started = records.ledger.drains.find(drain.gang().id()) != nullptr;
  if (drain.kind() != proto::DrainRecord::RETURN_GUESTS || has_started)
    return records.covers(drain, host) || records.cordoned(host);
  const auto stays_cordoned = [&](const std::string& place) {
    return std::ranges::none_of(drain.targets(), [&](const std::string& target) {
      return place == host ? target == host : ledger::is_one_rack(place, target);
    });
  };
  return std::ranges::any_of(records.cordons_of(host), stays_cordoned);
}

const google::protobuf::RepeatedPtrField<std::string>& destinations_of(
    const proto::DrainRecord& drain) {
  return drain.targets().empty() ? drain.to() : drain.targets();
}

std::vector<std::string> subjects_of(const proto::DrainRecord& drain) {
  if (!is_routed(drain)) return {drain.places().begin(), drain.places().end()};
  if (drain.has_staging())
    return {drain.staging().places().begin(), drain.staging().places().end()};
  if (drain.kind() == proto::DrainRecord::RETURN_GUESTS)
    return {drain.targets().begin(), drain.targets().end()};
  std::vector<std::string> guests(std::min(drain.routes_size(), kMaxSubjects));
  for (size_t i = 0; i < guests.size(); ++i) guests[i] = drain.routes(i).guest();
  if (drain.routes_size() > kMaxSubjects) guests.emplace_back("...");
  return guests;
}

google::protobuf::RepeatedPtrField<api::Straggler> gone_guests(const Records& records,
                                                               const proto::DrainRecord& drain) {
  google::protobuf::RepeatedPtrField<api::Straggler> gone;
  Names moved;
  for (const std::string& name : records.moves_of(drain.gang().id())) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    if (move.outcome() == proto::MoveRecord::COMMITTED) moved.insert(move.guest());
  }
  for (const ledger::Route& route : drain.routes()) {
    if (gone.size() == kMaxGone) break;
    if (moved.contains(route.guest())) continue;
    const proto::GuestRecord* guest = records.guest(route.guest());
    if (guest != nullptr && (records.evicts(drain, route.guest(), guest->owner()) ||
                             records.is_in(route.destination(), guest->owner()))) {
      continue;
    }
    api::Straggler& entry = *gone.Add();
    entry.set_guest(route.guest());
    entry.set_reason(guest == nullptr ? "no host lists it as running"
                                      : "it has gone to " + guest->owner());
  }
  return gone;
}

}  // namespace gangway::control
