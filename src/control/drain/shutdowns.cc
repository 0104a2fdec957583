#include "control/drain/shutdowns.h"

#include "control/recover/guest_state.h"
#include "control/safety/safety.h"

namespace gangway::control {
namespace {

// The event comes before the request, so that any later coordinator can name the guest.
constexpr char kEvent[] = "shutdown";
constexpr Duration kHostTimeout = 30s;
// What keeps a rack from being safe may pass, as when a source is tidying up after its last move.
constexpr Duration kInVainWait = 10s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kPatience = 5min;  // as libvirt-guests has by default

}  // namespace

Names Shutdowns::staying() const {
  Names guests;
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage != Stage::kGone) guests.insert(name);
  }
  return guests;
}

bool Shutdowns::step() {
  if (!awaited_until_.empty()) state_.awaited_on_hosts.clear();
  if (state_.record.state() != proto::DrainRecord::RUNNING || is_routed(state_.record))
    return false;
  if (phase_ == Phase::kDeciding) return true;
  const Names guests = staying();
  const auto allows = [&](const std::string& guest) { return may_be_shut_down(cluster_, guest); };
  if (guests.empty() || !std::ranges::all_of(guests, allows)) return false;
  if (phase_ == Phase::kUndecided || !std::ranges::includes(judged_, guests)) {
    phase_ = Phase::kDeciding;
    judged_ = guests;
    state_.start_task("shutting domains down", std::bind_front(&Shutdowns::decide, this, guests));
    return true;
  }
  for (const std::string& guest : guests) {
    if (!awaited_until_.contains(guest) || now() >= awaited_until_[guest]) continue;
    state_.awaited_on_hosts = guest + " to shut down";
    state_.stall.restart(now());
    return true;
  }
  return false;
}

Task<> Shutdowns::decide(Names guests) {
  const auto attempt = [&]() -> Task<> {
    const std::string why = co_await why_in_vain(guests);
    if (!why.empty()) throw Error(Error::kConflict, "{}", why);
    for (const std::string& guest : guests) {
      if (!awaited_until_.contains(guest)) co_await press_button(guest);
    }
  };
  const auto error = co_await try_await(attempt());
  if (!error || state_.record.state() != proto::DrainRecord::RUNNING) {
    in_vain_since_.reset();
    phase_ = error ? Phase::kUndecided : Phase::kDecided;
    co_return;
  }
  if (!in_vain_since_) in_vain_since_ = now();
  if (now() < *in_vain_since_ + kInVainWait) {
    co_await sleep(kRetryInterval);
    phase_ = Phase::kUndecided;
    co_return;
  }
  const std::string text = "it was not shut down: " + excerpt(error->what());
  for (const std::string& guest : guests) {
    if (!awaited_until_.contains(guest)) co_await try_await(log("notice", guest, text));
  }
  phase_ = Phase::kDecided;
}

// A refusal may be a hook's veto, a late pause or a lack of room. Only the obstacles that a dry run
// finds will last.
Task<std::string> Shutdowns::why_in_vain(Names guests) {
  const auto unmovable = co_await cluster_.libvirt.find_unmovable(state_.record);
  for (const std::string& guest : guests) {
    if (awaited_until_.contains(guest)) continue;
    const std::string& obstacle = value_at(unmovable, guest);
    if (obstacle == LibvirtHosts::kUnanswered) co_return fmt::format("{}: {}", guest, obstacle);
    if (obstacle.empty() && !state_.guests.at(guest).cannot_move)
      co_return guest + " has no lasting obstacle, and a later drain may move it";
    if (const auto error = co_await try_await(ask_host_of(guest, /*only_checks=*/true)))
      co_return fmt::format("{}: {}", guest, error->what());
  }
  const std::vector drains(1, state_.record);
  const SafetyEvidence evidence = co_await gather_evidence(cluster_, drains);
  for (const std::string& guest : guests) {
    if (!may_be_shut_down(cluster_, guest)) co_return guest + " may no longer be shut down";
  }
  const std::string why = why_not_safe(cluster_, state_.record, evidence, guests);
  co_return why.empty() ? why : "that would be in vain, because " + why;
}

Task<> Shutdowns::press_button(std::string guest) {
  const std::string text = "it cannot move: " + excerpt(state_.guests.at(guest).refusal());
  co_await log(kEvent, guest, text);
  co_await ask_host_of(guest, /*only_checks=*/false);
  awaited_until_[guest] = now() + kPatience;
}

Task<> Shutdowns::ask_host_of(std::string guest, bool only_checks) {
  const proto::HostRecord* host = cluster_.ledger.hosts.find(state_.guests.at(guest).source);
  if (host == nullptr || !may_be_shut_down(cluster_, guest))
    throw Error(Error::kConflict, "it may no longer be shut down");
  const std::string name = host->name(), address = host->address();
  if (!cluster_.racks.live(name)) throw Error(Error::kUnknown, "{} does not answer", name);
  const proto::GuestDefinition& definition = cluster_.records.guest(guest)->definition();
  proto::ShutDownDomain request;
  request.set_uuid(definition.libvirt().uuid());
  request.set_group(definition.group());
  request.set_drain(state_.id());
  request.set_only_checks(only_checks);
  const auto connection = co_await cluster_.network.shared(name, address);
  co_await connection->call<proto::Done>(request, kHostTimeout);
}

Task<> Shutdowns::log(std::string kind, std::string guest, std::string text) {
  const Event event{.kind = kind, .subject = guest, .drain = state_.id(), .text = text};
  if (!co_await cluster_.term.write({}, event))
    throw Error(Error::kUnknown, "the store has not taken an event");
}

void Shutdowns::add_to(api::Drain& summary) const {
  const Records& records = state_.cluster.records;
  Names named;
  for (const auto& [name, stored] : records.events.readable()) {
    const proto::EventRecord& event = stored.record;
    if (event.drain() != state_.id() || event.kind() != kEvent || event.by_host() ||
        records.guest(event.subject()) != nullptr || !named.insert(event.subject()).second) {
      continue;
    }
    summary.add_shut_down(event.subject());
  }
}

}  // namespace gangway::control
