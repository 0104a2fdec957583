#include "control/requests/drain_request.h"

#include <cmath>

#include "control/control_host_place.h"
#include "control/requests/route_request.h"
#include "control/reserves.h"
#include "ledger/rules/proofs.h"
#include "ledger/rules/vault_keys.h"

#include "base/cpu_limiter.h"
#include "base/names.h"

namespace gangway::control {
namespace {

constexpr Duration kDefaultPause = 300ms;
constexpr Duration kMinPause = 1ms;
constexpr Duration kMaxPause = 24h;
constexpr size_t kMaxReasonBytes = 500;
// A host takes no more than 256 gangs from its leader. The rest is for the doctor's trials.
constexpr size_t kMaxOpen = 250;
constexpr size_t kMaxPlaces = 100;  // they are cordoned in the transaction that starts the drain

// The fewest bytes with which two pages of a rack share a name in under one drain in a hundred. A
// collision is harmless, but the count of resends goes by names.
uint32_t fingerprint_bytes(const Records& records, const proto::DrainRecord& drain) {
  double leaving = 0;
  double resident = 0;
  for (const auto& [rack, hosts] : records.racks()) {
    double staying = 0;
    for (const auto& host : hosts) {
      (records.covers(drain, host) ? leaving : staying) += records.load(host).memory;
    }
    resident = std::max(resident, staying);
  }
  for (const ledger::Route& route : drain.routes()) {
    if (!route.source().empty())
      leaving += records.guest(route.guest())->definition().memory_bytes();
  }
  const double pages = (leaving + resident) / kPageSize + 1;
  return std::clamp(std::ceil(std::log2(100 * pages * pages / 2) / 8), 4.0, 8.0);
}

// What a request names, as its drain would have it.
proto::DrainRecord outline_of(const api::DrainRequest& request) {
  const auto sorted = [](const auto& names) { return Names(names.begin(), names.end()); };
  proto::DrainRecord drain;
  for (const std::string& place : sorted(request.places())) drain.add_places(place);
  for (const std::string& guest : sorted(request.guests())) drain.add_routes()->set_guest(guest);
  const bool returns = !request.return_to().empty();
  if (!returns && request.guests().empty()) return drain;
  drain.set_kind(returns ? proto::DrainRecord::RETURN_GUESTS : proto::DrainRecord::MOVE_GUESTS);
  for (const std::string& place : sorted(returns ? request.return_to() : request.to()))
    drain.add_targets(place);
  return drain;
}

proto::Gang draft_gang(const Settings& settings, const api::DrainRequest& request) {
  if (!proto::Gang::Dedup_IsValid(request.dedup())) {
    throw Error(Error::kInvalid, "deduplication must be rack, host or off");
  }
  const uint64_t pause =
      request.has_max_pause_us() ? request.max_pause_us() : to_microseconds(kDefaultPause);
  check_max_pause(pause);
  proto::Gang gang;
  const uint64_t number = request.request_id() != 0 ? request.request_id() : random_id();
  gang.set_id(drain_id(number));
  gang.set_secret(random_id());
  gang.set_dedup(request.dedup());
  gang.set_verify_full(request.verify_full());
  gang.set_compress(!request.has_compress() || request.compress());
  if (request.has_cpu_cores()) check_cpu(request.cpu_cores());
  gang.set_cpu_cores(request.cpu_cores());
  gang.set_max_pause_us(pause);
  gang.set_copies(settings.copies);
  return gang;
}

}  // namespace

std::string drain_id(uint64_t number) {
  return fmt::format("d-{:010x}", number % (uint64_t{1} << 40));
}

void check_cap(uint64_t bits_per_second) {
  if (bits_per_second >= kMinCap) return;
  throw Error(Error::kInvalid, "a cap of {} is too low: the least is {}, and 0 is not unlimited",
              format_bit_rate(bits_per_second), format_bit_rate(kMinCap));
}

void check_cpu(double cores) {
  if (cores >= CpuLimit::kMinCores && std::isfinite(cores)) return;
  throw Error(Error::kInvalid, "{} cores will not do: the least is {}, and 0 is not unlimited",
              cores, CpuLimit::kMinCores);
}

void check_max_pause(uint64_t microseconds) {
  if (std::cmp_less(microseconds, kMinPause / 1us) ||
      std::cmp_greater(microseconds, kMaxPause / 1us)) {
    throw Error(Error::kInvalid, "the longest pause must be between 1ms and 24h");
  }
}

std::string drain_of_request(const Records& records, const api::DrainRequest& request) {
  if (request.request_id() == 0) return "";
  const proto::DrainRecord named = outline_of(request);
  const auto has_its_routes = [&](const proto::DrainRecord& earlier) {
    return earlier.kind() == named.kind() &&
           std::ranges::equal(earlier.targets(), named.targets()) &&
           std::ranges::includes(earlier.routes(), named.routes(), {}, &ledger::Route::guest,
                                 &ledger::Route::guest);
  };
  const auto not_kept = [](const std::string& id) {
    return Error(Error::kConflict, "that request_id has started drain {}, which is no longer kept",
                 id);
  };
  for (const auto& [name, stored] : records.events.all()) {
    const proto::EventRecord& event = stored.record;
    if (event.request_id() != request.request_id()) continue;
    const auto* joined = records.ledger.drains.find(event.drain());
    if (records.ledger.retired.revision(event.drain()) != 0) throw not_kept(event.drain());
    if (joined == nullptr) continue;
    if (event.subject() != listed(subjects_of(named)) || event.kind() == "staging" ||
        !has_its_routes(*joined))
      throw Error(Error::kConflict, "that request_id has joined drain {}", event.drain());
    return event.drain();
  }
  std::string id = drain_id(request.request_id());
  // Hosts may still have that drain's key, and the moves of its id are deleted.
  if (records.ledger.retired.revision(id) != 0) throw not_kept(id);
  const auto* earlier = records.ledger.drains.find(id);
  if (earlier == nullptr) return "";
  if (!has_its_routes(*earlier) || subjects_of(*earlier) != subjects_of(named))
    throw Error(Error::kConflict, "that request_id has started drain {}", id);
  return id;
}

void check_may_open_another(const Records& records) {
  if (records.open_drains().size() + records.open_stagings().size() < kMaxOpen) return;
  throw Error(Error::kConflict,
              "{} drains, moves and stagings are open, which is the most; wait for one, or name "
              "several guests in one command",
              kMaxOpen);
}

void resolve_deadline(api::DrainRequest& request) {
  if (request.deadline_unix_ms() == 0) return;
  if (request.deadline_unix_ms() <= unix_ms())
    throw Error(Error::kConflict, "the deadline has passed");
  request.set_deadline_seconds((request.deadline_unix_ms() - unix_ms()) / 1e3);
}

void check_rack(const Records& records, const std::string& rack) {
  if (!records.hosts_in(rack).empty()) return;
  throw Error(Error::kNotFound, "there is no rack {}; `gangway rack list` lists them", rack);
}

void check_racks_are_whole(const Records& records, const proto::DrainRecord& drain) {
  std::string why = why_rack_is_split(records, drain);
  if (why.empty()) why = why_cordon_is_split(records, drain);
  if (!why.empty()) throw Error(Error::kConflict, "{}", why);
}

void check_place(const Records& records, const std::string& place) {
  if (!records.hosts_in(place).empty() || !records.rack_of(place).empty()) return;
  records.ledger.hosts.require_readable(place);
  throw Error(Error::kNotFound, "there is no rack or host {}; `gangway host list` lists them",
              place);
}

proto::DrainRecord draft_drain(const Records& records, const Settings& settings,
                               const api::DrainRequest& request) {
  const Names places(request.places().begin(), request.places().end());
  const bool has_routes = !request.guests().empty() || !request.return_to().empty();
  if ((places.empty() && !has_routes) || places.size() + request.return_to_size() > kMaxPlaces) {
    throw Error(Error::kInvalid, "name from 1 to {} racks or hosts to drain", kMaxPlaces);
  }
  if (!(request.deadline_seconds() >= 0)) throw Error(Error::kInvalid, "a deadline cannot be past");
  if (std::isinf(request.deadline_seconds()))
    throw Error(Error::kInvalid, "a deadline must be finite; leave it out to have none");
  if (request.move_definitions() && has_routes)
    throw Error(Error::kInvalid, "only a drain of `places` moves definitions");
  proto::DrainRecord drain;
  drain.set_moves_definitions(request.move_definitions());
  drain.set_deadline_seconds(request.deadline_seconds());
  drain.set_vault_key(ledger::new_drain_key());
  drain.mutable_places()->Add(places.begin(), places.end());
  for (const auto& place : places) check_place(records, place);
  if (has_routes) add_routes(records, request, drain);
  for (const auto& rack : has_routes ? Names() : Names(request.to().begin(), request.to().end())) {
    check_rack(records, rack);
    if (places.contains(rack)) {
      throw Error(Error::kInvalid, "{} cannot be both drained and a destination", rack);
    }
    drain.add_to(rack);
  }
  for (const auto& rack : Names(request.prefer().begin(), request.prefer().end())) {
    check_rack(records, rack);
    drain.add_prefer(rack);
  }
  if (request.reason().size() > kMaxReasonBytes)
    throw Error(Error::kInvalid, "a reason may have at most {} bytes", kMaxReasonBytes);
  drain.set_reason(printable(request.reason(), Newlines::kReplace));
  drain.set_cap_bits_per_second(request.has_cap_bits_per_second() ? request.cap_bits_per_second()
                                                                  : settings.default_cap);
  check_cap(drain.cap_bits_per_second());
  const Reserves reserves(records);
  reserves.check(drain);
  for (const std::string& host : has_routes ? records.sources_of(drain) : Names())
    reserves.check(records.rack_of(host), drain.cap_bits_per_second());
  drain.set_order_key(ledger::new_order_key());
  *drain.mutable_gang() = draft_gang(settings, request);
  drain.mutable_gang()->set_fingerprint_bytes(fingerprint_bytes(records, drain));
  return drain;
}

proto::DrainRecord draft_trial(const Records& records, const Settings& settings,
                               const proto::DrainRecord::Trial& trial, Duration max_pause) {
  const std::string& rack = records.rack_of(trial.destination());
  api::DrainRequest request;
  request.add_places(trial.source());
  request.add_to(rack);
  request.set_max_pause_us(to_microseconds(max_pause));
  proto::DrainRecord drain = draft_drain(records, settings, request);
  drain.clear_places();
  *drain.mutable_trial() = trial;
  drain.set_kind(proto::DrainRecord::MOVE_GUESTS);
  drain.add_targets(rack);
  ledger::Route& route = *drain.add_routes();
  route.set_guest(trial.guest());
  route.set_source(trial.source());
  route.set_destination(trial.destination());
  const uint32_t keepers = std::ranges::count_if(
      records.hosts_in(rack), [&](const std::string& host) { return !records.cordoned(host); });
  drain.mutable_gang()->set_copies(std::clamp(keepers, 1U, settings.copies));
  return drain;
}

void check_may_join(const proto::DrainRecord& open, const api::DrainRequest& request) {
  const proto::Gang& gang = open.gang();
  const auto refuse = [&](const std::string& what, std::string_view remedy) {
    throw Error(Error::kConflict,
                "drain {0} is emptying that already, {1}; run `gangway drains {2} {0}`, or leave "
                "that option out",
                gang.id(), what, remedy);
  };
  if (request.has_cap_bits_per_second() &&
      request.cap_bits_per_second() < open.cap_bits_per_second()) {
    refuse("at a cap of " + format_bit_rate(open.cap_bits_per_second()), "set-cap");
  }
  if (request.has_cpu_cores() &&
      (gang.cpu_cores() == 0 || request.cpu_cores() < gang.cpu_cores())) {
    refuse("with another limit on the CPU", "set-cpu");
  }
  if (request.has_max_pause_us() && request.max_pause_us() < gang.max_pause_us()) {
    refuse("with pauses of up to " + format_duration(gang.max_pause_us() * 1us), "cancel");
  }
  if (request.deadline_seconds() > 0 && open.state() == proto::DrainRecord::PAUSED)
    refuse("but is paused, and so meets no deadline", "resume");
  if (request.verify_full() && !gang.verify_full()) refuse("without --verify full", "cancel");
  if (request.move_definitions() && !open.moves_definitions())
    refuse("without --move-definitions", "cancel");
  if (request.dedup() > gang.dedup()) refuse("with more deduplication", "cancel");
  const auto is_allowed = [&](const std::string& rack) { return has(request.to(), rack); };
  if (is_routed(open)) return;
  if (!request.to().empty() && (open.to().empty() || !std::ranges::all_of(open.to(), is_allowed))) {
    refuse("into other racks too", "cancel");
  }
}

const proto::DrainRecord* same_drain(const Records& records, const proto::DrainRecord& draft) {
  if (const proto::DrainRecord* open = same_routes(records, draft)) return open;
  const Names hosts = records.hosts_in(draft);
  for (const auto& id : records.open_drains()) {
    const auto* open = records.ledger.drains.find(id);
    const auto covered = [&](const std::string& host) { return records.covers(*open, host); };
    if (std::ranges::none_of(hosts, covered)) continue;
    if (open->state() == proto::DrainRecord::CANCELLING ||
        open->state() == proto::DrainRecord::CLOSING) {
      throw Error(Error::kUnknown, "drain {} of {} is about to end; try again", id,
                  listed(open->places()));
    }
    // A rack is more than its hosts, since control hosts may stand in it. A request that joins is
    // told whether the open drain's places are safe.
    const auto is_judged = [&](const std::string& place) {
      return has(open->places(), place) || !records.racks().contains(place);
    };
    if (std::ranges::all_of(hosts, covered) && std::ranges::all_of(draft.places(), is_judged))
      return open;
    throw Error(Error::kConflict,
                "drain {} is emptying {} already; leave that out, or wait for it, or cancel it", id,
                listed(open->places()));
  }
  return nullptr;
}

}  // namespace gangway::control
