#include "control/state/routes.h"

#include "ledger/rules/rack_identity.h"

namespace gangway::control {
namespace {

constexpr int kMaxSubjects = 8;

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

}  // namespace gangway::control
