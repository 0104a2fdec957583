#include "control/fleet/rack_links.h"

#include "ledger/rules/guests.h"

namespace gangway::control {
namespace {

constexpr Duration kBusyInterval = 250ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kCallTimeout = 4s;
constexpr Duration kOverdue = 1s;
constexpr Duration kPollTimeout = 300ms;  // then the rest are not about to answer
// A rack elects another leader only after its hosts have waited `failure_timeout` for the last.
constexpr Duration kElectsWithin = 3s;

// SyncRacks cross the capped uplink. On average they are this far apart, and take no more than this
// share of the cap; but a few may follow each other at once, as when a drain begins.
constexpr Duration kMinGap = 50ms;
constexpr double kShareOfCap = 0.005;
constexpr Duration kBurst = 4 * kMinGap;

constexpr size_t kReconcileRequestsPerSync = 128;
constexpr size_t kMaxReconcileRequests = 4096;

bool same(const RackSpec& a, const RackSpec& b) {
  const auto same_id = [](const auto& x, const auto& y) { return x.id() == y.id(); };
  const auto same_gang = [](const proto::Gang& x, const proto::Gang& y) {
    return x.id() == y.id() && x.cpu_cores() == y.cpu_cores() && x.is_staging() == y.is_staging() &&
           x.withdrawals_size() == y.withdrawals_size() &&
           std::ranges::equal(x.silent_sources(), y.silent_sources());
  };
  return a.cap == b.cap && a.reserve == b.reserve && a.cordoned == b.cordoned &&
         a.senders == b.senders && std::ranges::equal(a.gangs, b.gangs, same_gang) &&
         std::ranges::equal(a.orders, b.orders, same_id);
}

Duration gap_after(const proto::SyncRack& sync_request) {
  const double seconds =
      8.0 * sync_request.ByteSizeLong() / (kShareOfCap * sync_request.cap_bits_per_second());
  return std::clamp(from_seconds(seconds), kMinGap, kIdleInterval);
}

std::map<uint32_t, proto::Standstill::Why> standstills_in(const proto::HostHealth& host) {
  std::map<uint32_t, proto::Standstill::Why> found;
  for (const proto::Standstill& standstill : host.standstills()) {
    for (const uint32_t guest : standstill.guests()) {
      if (found.size() < ledger::kMaxStandstills) found.emplace(guest, standstill.why());
    }
  }
  return found;
}

}  // namespace

void RackLinks::step(Changes& changes) {
  for (const auto& host : changes.hosts) {
    const std::string& rack = records_.rack_of(host);
    // It may be new, or its rack may have been given up on while its record was unreadable.
    if (rack.empty()) continue;
    const Link& known = open_link(rack);
    if (known.hosts_complete || known.given_up) update_health(rack);
  }
  if (changes.leaders) follow_leaders();
  const Time long_ago = now() - std::max(kTimeout, network_.failure_timeout() + kElectsWithin);
  // If this process itself was stopped, the racks' silence is no sign that they have failed.
  const bool stalled = now() > std::exchange(last_step_, now()) + kIdleInterval;
  for (auto& [rack, link] : links_) {
    if (stalled) link.heard = now();
    if (link.given_up || link.heard > long_ago) continue;
    link.given_up = true;
    update_health(rack);
  }
  all_polled_ = all_polled_ || now() > last_first_answer_ + kPollTimeout ||
                std::ranges::all_of(links_, [](const auto& entry) { return entry.second.tried; });
  changes.hosts.merge(std::exchange(changed_, {}));
}

void RackLinks::close() {
  for (auto& [rack, link] : links_) disconnect(link);
}

RackLinks::Link& RackLinks::open_link(const std::string& rack) {
  const auto [entry, added] = links_.try_emplace(rack);
  if (added) entry->second.heard = now();
  return entry->second;
}

void RackLinks::follow_leaders() {
  for (const auto& [rack, leader] : records_.ledger.leaders.readable()) {
    Link& link = open_link(rack);
    if (link.leader == leader.revision) continue;
    if (std::exchange(link.leader, leader.revision) != 0) {
      link.failed_at = link.heard = now();
      hosts_[link.leader_host].left = now();  // even if it is back before the next roll call
      disconnect(link);
    }
    link.leader_host = leader.record.host();
    term_.start("following rack " + rack,
                [this, rack, leader] { return follow(rack, leader.revision, leader.record); });
  }
}

// The last leader of a rack that was renamed stays in the store. That host may lead another rack
// now, and would take the old one's cap and orders for its own.
bool RackLinks::has_left(const std::string& rack) const {
  const std::string& actual = records_.rack_of(link(rack).leader_host);
  return !actual.empty() && actual != rack;
}

void RackLinks::disconnect(Link& link) {
  if (link.connection) std::exchange(link.connection, nullptr)->close("it is no longer needed");
  link.reachable = false;
  link.changed.notify();
}

Task<> RackLinks::follow(std::string rack, etcd::Revision leader, proto::LeaderRecord record) {
  Link& link = links_[rack];
  const auto replaced = [&] { return link.leader != leader || term_.over(); };
  for (Duration pause = 20ms; !replaced(); pause = std::min<Duration>(2 * pause, kIdleInterval)) {
    std::optional<Error> error;
    if (!has_left(rack)) error = co_await try_await(keep_in_sync(rack, leader, record));
    if (replaced()) break;
    if (link.reachable) {
      spdlog::warn("lost {}, the leader of rack {}: {}", record.host(), rack,
                   error ? error->what() : "");
      link.failed_at = now();
      pause = 20ms;
    }
    link.tried = true;
    disconnect(link);
    term_.wake();
    co_await link.changed.until(replaced, now() + pause);
  }
}

Task<> RackLinks::keep_in_sync(std::string rack, etcd::Revision leader,
                               proto::LeaderRecord record) {
  Link& link = links_[rack];
  const net::ConnectionPtr connection = co_await network_.dial(record.host(), record.address());
  if (link.leader != leader || term_.over()) {
    connection->close("it is no longer needed");
    co_return;
  }
  link.connection = connection;
  const auto dropped = [&] { return link.connection != connection; };
  for (Time due; !dropped() && !has_left(rack);) {
    const proto::SyncRack sync_request = compose(link);
    const Time sent = link.calling_since = now();
    due = std::max(due, sent - kBurst) + gap_after(sync_request);
    proto::RackReport report;
    try {
      report = co_await connection->call<proto::RackReport>(sync_request, kCallTimeout);
    } catch (const Error&) {
      for (const auto& lost : sync_request.reconcile())
        request_reconcile(lost.host(), lost.guest());
      throw;
    }
    if (dropped()) break;
    absorb(rack, sync_request, report);
    link.asked = sent;
    link.calling_since = Time::max();
    const bool busy = !link.gangs.empty() || !sync_request.orders().empty() ||
                      !link.started.empty() || !report.hosts_complete() || report.exceeds_cap() ||
                      link.heard_hosts.size() < records_.hosts_in(rack).size();
    co_await link.changed.until([&] { return dropped() || link.dirty; },
                                sent + (busy ? kBusyInterval : kIdleInterval));
    co_await link.changed.until(dropped, due);
  }
}

proto::SyncRack RackLinks::compose(Link& link) const {
  proto::SyncRack sync_request;
  sync_request.set_term(term_.number());
  sync_request.set_cap_bits_per_second(link.spec.cap);
  // The leader may take up a higher cap although its reply never comes.
  if (link.kept_cap != 0) link.kept_cap = std::max(link.kept_cap, link.spec.cap);
  sync_request.set_reserve_bytes_per_second(link.spec.reserve);
  sync_request.mutable_gangs()->Add(link.spec.gangs.begin(), link.spec.gangs.end());
  sync_request.mutable_orders()->Add(link.spec.orders.begin(), link.spec.orders.end());
  sync_request.mutable_cordoned()->Add(link.spec.cordoned.begin(), link.spec.cordoned.end());
  sync_request.mutable_senders()->Add(link.spec.senders.begin(), link.spec.senders.end());
  sync_request.mutable_moves()->Add(link.spec.moves.begin(), link.spec.moves.end());
  for (size_t n = 0; n < kReconcileRequestsPerSync && !link.to_reconcile.empty(); ++n) {
    const auto [host, guest] = link.to_reconcile.extract(link.to_reconcile.begin()).value();
    auto* reconcile = sync_request.add_reconcile();
    reconcile->set_host(host);
    reconcile->set_guest(guest);
  }
  link.dirty = !link.to_reconcile.empty();
  return sync_request;
}

void RackLinks::absorb(const std::string& rack, const proto::SyncRack& sent,
                       const proto::RackReport& report) {
  Link& link = links_[rack];
  Names gangs;
  link.stagings.clear();
  for (const auto& gang : sent.gangs())
    (gang.is_staging() ? link.stagings : gangs).insert(gang.id());
  if (!link.reachable || link.gangs != gangs || link.cap != sent.cap_bits_per_second()) {
    term_.wake();
  }
  link.gangs = std::move(gangs);
  // The leader takes up a new cap at the instant of its report.
  link.meter.note(report, std::exchange(link.cap, sent.cap_bits_per_second()), now());
  // A new leader learns of the last one's grants as its hosts join.
  if (report.hosts_complete() && !report.exceeds_cap() &&
      std::exchange(link.kept_cap, link.cap) != link.cap) {
    term_.wake();
  }
  link.reachable = true;
  if (!std::exchange(link.tried, true)) last_first_answer_ = now();
  const bool was_given_up = std::exchange(link.given_up, false);
  link.heard = now();
  link.core_wait_us = {report.core_wait_us().begin(), report.core_wait_us().end()};
  link.started.clear();
  for (const proto::MoveProgress& move : report.started()) {
    const float left = move.share_left();  // which may not even be a number
    if (left >= 0 && left <= 1 && std::isfinite(move.uplink_wait_seconds()))
      link.started[move.id()] = move;
  }

  for (const proto::StagePass& pass : report.staged()) ended_passes_[pass.id()] = pass;

  const bool was_complete = std::exchange(link.hosts_complete, report.hosts_complete());
  if (!report.hosts_unchanged()) link.heard_hosts = {report.hosts().begin(), report.hosts().end()};
  if (!report.hosts_unchanged() || was_complete != link.hosts_complete || was_given_up)
    update_health(rack);
}

void RackLinks::update_health(const std::string& rack) {
  const Link& link = links_[rack];
  for (const auto& host : records_.hosts_in(rack)) {
    const auto heard = std::ranges::find(link.heard_hosts, host, &proto::HostHealth::name);
    if (heard != link.heard_hosts.end() && !link.given_up) {
      hosts_[host].disk_free = heard->disk_free_bytes();
      hosts_[host].bytes_per_second = heard->bytes_per_second();
      hosts_[host].standstills = standstills_in(*heard);
      if (std::exchange(hosts_[host].inventory, heard->inventory()) != heard->inventory()) {
        new_inventories_.insert(host);
        term_.wake();
      }
      if (std::exchange(hosts_[host].slow, heard->slow()) != heard->slow()) {
        spdlog::info("host {} is {}", host, proto::Slowness_Name(heard->slow()));
        term_.wake();
      }
      // The daemon may have restarted so quickly that its absence was not noticed.
      const uint64_t before = std::exchange(hosts_[host].incarnation, heard->incarnation());
      if (before != 0 && before != heard->incarnation() && live(host)) {
        hosts_[host].left = links_[rack].failed_at = now();
      }
      mark(host, Health::kLive);
    } else if (link.hosts_complete || link.given_up) {
      mark(host, Health::kUnreachable);
    }
  }
}

std::string RackLinks::slow_resource(const std::string& host) const {
  if (!is_slow(host)) return "";
  const proto::Slowness slow = health(host).slow;
  return slow == proto::SLOW_LINK ? "link" : slow == proto::SLOW_DISK ? "disk" : "cores";
}

void RackLinks::mark(const std::string& host, Health::Presence presence) {
  Health& health = hosts_[host];
  const auto before = std::exchange(health.presence, presence);
  if (before == presence) return;
  health.since = now();
  if (presence == Health::kUnreachable) health.left = now();
  changed_.insert(host);
  term_.wake();
  if (before == Health::kUnknown) return;
  links_[records_.rack_of(host)].failed_at = now();
  spdlog::info("host {} is {}", host, presence == Health::kLive ? "live" : "unreachable");
  request_reconcile(host);
}

void RackLinks::set_spec(const std::string& rack, RackSpec spec) {
  Link& link = open_link(rack);
  const bool is_same = same(link.spec, spec);  // its estimates alone are no reason to call
  link.spec = std::move(spec);
  if (is_same) return;
  link.dirty = true;
  link.changed.notify();
}

void RackLinks::request_reconcile(const std::string& host, const std::string& guest) {
  if (unreachable(host) || records_.rack_of(host).empty()) return;
  Link& link = open_link(records_.rack_of(host));
  link.to_reconcile.emplace(host, link.to_reconcile.size() < kMaxReconcileRequests ? guest : "");
  link.dirty = true;
  link.changed.notify();
}

Task<> RackLinks::refresh(std::string rack) {
  Link& link = open_link(rack);
  const Time called = now();
  link.dirty = true;
  link.changed.notify();
  while (link.asked < called && now() < called + 2 * kIdleInterval) co_await sleep(5ms);
}

bool RackLinks::answers(const std::string& rack) const {
  return reachable(rack) && link(rack).calling_since > now() - kOverdue;
}

Names RackLinks::silent() const {
  Names racks;
  for (const auto& [rack, link] : links_) {
    if (link.given_up && link.leader != 0 && !has_left(rack)) racks.insert(rack);
  }
  return racks;
}

bool RackLinks::expects(const std::string& rack, const std::string& gang, uint64_t cap) const {
  const Link& known = link(rack);
  return known.reachable && known.cap <= cap && known.gangs.contains(gang);
}

bool RackLinks::expects_staging(const std::string& rack, const std::string& gang,
                                uint64_t cap) const {
  const Link& known = link(rack);
  return known.reachable && known.cap <= cap && known.stagings.contains(gang);
}

Task<> RackLinks::await_caps() {
  const auto is_kept = [](const Link& link) {
    return link.given_up || link.leader == 0 ||
           (link.kept_cap != 0 && link.kept_cap <= link.spec.cap);
  };
  // Only a step puts the stored caps into the racks' specs.
  const Time stored = now();
  term_.wake();
  const auto are_kept = [&] {
    return last_step_ > stored && std::ranges::all_of(std::views::values(links_), is_kept);
  };
  if (co_await term_.until(are_kept, 2 * kTimeout)) co_return;
  for (const auto& [rack, link] : links_) {
    if (is_kept(link) || link.cap == 0 || link.cap > link.spec.cap) continue;
    throw Error(Error::kUnknown,
                "the cap is stored, but rack {} may still send bytes that it granted before", rack);
  }
  throw Error(Error::kUnknown, "the cap is stored, but a rack's leader has not heard of it yet");
}

const proto::StagePass* RackLinks::ended_pass(uint64_t order) const {
  const auto found = ended_passes_.find(order);
  return found == ended_passes_.end() ? nullptr : &found->second;
}

const proto::MoveProgress* RackLinks::progress(const std::string& rack, uint64_t move) const {
  const auto found = link(rack).started.find(move);
  return found == link(rack).started.end() ? nullptr : &found->second;
}

api::Uplink RackLinks::uplink(const std::string& rack) const {
  const Link& known = link(rack);
  api::Uplink uplink;
  uplink.set_rack(rack);
  uplink.set_cap_bits_per_second(known.spec.cap);
  known.meter.add_totals(uplink);
  if (known.reachable) known.meter.add_rates(uplink);
  return uplink;
}

api::Uplink RackLinks::uplink_since(const api::Uplink& earlier) const {
  api::Uplink since = uplink(earlier.rack());
  since.set_bytes_out(since.bytes_out() - earlier.bytes_out());
  since.set_bytes_in(since.bytes_in() - earlier.bytes_in());
  since.set_idle_seconds(since.idle_seconds() - earlier.idle_seconds());
  return since;
}

}  // namespace gangway::control
