#include "control/places/drain_request.h"

#include <cmath>

#include "control/places/route_request.h"
#include "control/state/control_host_place.h"
#include "control/state/request_ids.h"
#include "control/state/reserves.h"
#include "control/state/routes.h"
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
  if (request.has_max_slowdown()) {
    check_max_slowdown(request.max_slowdown());
    gang.set_max_slowdown(request.max_slowdown());
  }
  gang.set_copies(settings.copies);
  return gang;
}

// `to` gets their racks. If any of them is a host, `targets` gets them all as they are.
void add_destinations(const Records& records, const Names& places, proto::DrainRecord& drain) {
  Names racks;
  for (const std::string& place : places) {
    check_place(records, place);
    const bool is_rack = records.racks().contains(place);
    if (is_rack ? has(drain.places(), place) : records.covers(drain, place))
      throw Error(Error::kInvalid, "{} cannot be both drained and a destination", place);
    racks.insert(is_rack ? place : records.rack_of(place));
  }
  drain.mutable_to()->Add(racks.begin(), racks.end());
  if (racks != places) drain.mutable_targets()->Add(places.begin(), places.end());
}

}  // namespace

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

void check_max_slowdown(double share) {
  if (share >= 0 && share <= 1) return;
  throw Error(Error::kInvalid,
              "a slowdown is a share from 0 to 1, such as 0.3 for 30%, and {} is not", share);
}

std::string checked_reason(const std::string& reason) {
  if (reason.size() > kMaxReasonBytes)
    throw Error(Error::kInvalid, "a reason may have at most {} bytes", kMaxReasonBytes);
  return printable(reason, Newlines::kReplace);
}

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

void check_may_open_another(const Records& records) {
  if (records.open_drains().size() + records.open_stagings().size() < kMaxOpen) return;
  throw Error(Error::kConflict,
              "{} drains, moves and stagings are open, which is the most; wait for one, or name "
              "several guests in one command",
              kMaxOpen);
}

void share_fingerprints_with_open_gangs(const Records& records, proto::Gang& gang) {
  const proto::Gang* model = nullptr;
  const auto rank = [](const proto::Gang& each) {
    return std::pair(each.fingerprint_bytes(), each.secret());
  };
  for (const Names* ids : {&records.open_drains(), &records.open_stagings()}) {
    for (const std::string& id : *ids) {
      const proto::Gang& open = records.ledger.drains.find(id)->gang();
      if (model == nullptr || rank(open) > rank(*model)) model = &open;
    }
  }
  if (model == nullptr) return;
  gang.set_secret(model->secret());
  gang.set_fingerprint_bytes(std::max(gang.fingerprint_bytes(), model->fingerprint_bytes()));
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
  const std::string why = why_rack_is_split(records, drain);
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
  if (!has_routes) add_destinations(records, {request.to().begin(), request.to().end()}, drain);
  for (const auto& rack : Names(request.prefer().begin(), request.prefer().end())) {
    check_rack(records, rack);
    drain.add_prefer(rack);
  }
  drain.set_reason(checked_reason(request.reason()));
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
  std::vector<std::string> differences, remedies;
  bool needs_new_drain = false;
  const auto note = [&](std::string what, const char* command = nullptr,
                        const std::string& value = "") {
    differences.push_back(std::move(what));
    needs_new_drain |= command == nullptr;
    if (command == nullptr) return;
    remedies.push_back(fmt::format("`gangway drains {} {}{}{}`", command, gang.id(),
                                   value.empty() ? "" : " ", value));
  };
  if (const uint64_t cap = request.cap_bits_per_second();
      request.has_cap_bits_per_second() && cap != open.cap_bits_per_second()) {
    note("at a cap of " + format_bit_rate(open.cap_bits_per_second()), "set-cap",
         fmt::format("{}Mbps", cap / 1e6));
  }
  if (request.has_cpu_cores() && request.cpu_cores() != gang.cpu_cores())
    note("with another limit on the CPU", "set-cpu", fmt::to_string(request.cpu_cores()));
  if (const uint64_t pause = request.max_pause_us();
      request.has_max_pause_us() && pause != gang.max_pause_us()) {
    note("with pauses of up to " + format_duration(gang.max_pause_us() * 1us),
         pause > gang.max_pause_us() ? "set-max-pause" : nullptr, fmt::format("{}ms", pause / 1e3));
  }
  if (request.has_max_slowdown() &&
      request.max_slowdown() != (gang.has_max_slowdown() ? gang.max_slowdown() : 1)) {
    note(gang.has_max_slowdown()
             ? fmt::format("with a --max-slowdown of {:g}%", 100 * gang.max_slowdown())
             : "without --max-slowdown");
  }
  if (request.deadline_seconds() > 0 && open.state() == proto::DrainRecord::PAUSED)
    note("but is paused, and so meets no deadline", "resume");
  if (request.has_verify_full() && request.verify_full() != gang.verify_full())
    note(gang.verify_full() ? "with --verify full" : "without --verify full");
  if (request.move_definitions() && !open.moves_definitions()) note("without --move-definitions");
  if (request.has_dedup() && request.dedup() != gang.dedup()) note("with another --dedup");
  if (request.has_compress() && request.compress() != gang.compress())
    note(gang.compress() ? "with compression" : "without compression");
  if (!is_routed(open) && !request.to().empty() &&
      !std::ranges::equal(Names(request.to().begin(), request.to().end()), destinations_of(open)))
    note(open.to().empty() ? "into any rack" : "into " + listed(destinations_of(open)));
  if (differences.empty()) return;
  if (needs_new_drain) remedies = {fmt::format("`gangway drains cancel {}`", gang.id())};
  throw Error(Error::kConflict, "drain {} is emptying that already, {}; run {}, or leave {} out",
              gang.id(), fmt::join(differences, ", and "), fmt::join(remedies, " and "),
              differences.size() == 1 ? "that option" : "those options");
}

// An unreadable drain moves no guest and calls nothing safe. So one that this control host has
// never read need hold up nothing.
void require_open_drains_of(const Records& records, const std::string& place) {
  for (const auto& [id, entry] : records.ledger.drains.unreadable()) {
    if (entry.replaced && entry.replaced->state() != proto::DrainRecord::FINISHED &&
        records.covers(*entry.replaced, place))
      records.ledger.drains.require_readable(id);
  }
}

const proto::DrainRecord* same_drain(const Records& records, const proto::DrainRecord& draft) {
  if (const proto::DrainRecord* open = same_routes(records, draft)) return open;
  const Names hosts = records.hosts_in(draft);
  for (const std::string& host : hosts) require_open_drains_of(records, host);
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
