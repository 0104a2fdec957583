#include "control/rack_links.h"

namespace gangway::control {
namespace {

constexpr Duration kBusyBeat = 250ms;
constexpr Duration kIdleBeat = 1s;
constexpr Duration kCallTimeout = 4s;
constexpr Duration kRollCallSilence = 300ms;  // then the rest are not about to answer

// Directs cross the capped uplink. On average they are this far apart, and take no more than this
// share of the cap; but a few may follow each other at once, as when a drain begins.
constexpr Duration kLeastGap = 50ms;
constexpr double kShareOfCap = 0.005;
constexpr Duration kBurst = 4 * kLeastGap;

constexpr size_t kReconcileRequestsPerSync = 128;
constexpr size_t kMaxReconcileRequests = 4096;

bool same(const RackSpec& a, const RackSpec& b) {
  const auto same_id = [](const auto& x, const auto& y) { return x.id() == y.id(); };
  const auto same_gang = [](const proto::Gang& x, const proto::Gang& y) {
    return x.id() == y.id() && x.cpu_cores() == y.cpu_cores();
  };
  return a.cap == b.cap && a.cordoned == b.cordoned &&
         std::ranges::equal(a.gangs, b.gangs, same_gang) &&
         std::ranges::equal(a.orders, b.orders, same_id);
}

Duration gap_after(const proto::Direct& direct) {
  const double seconds = 8.0 * direct.ByteSizeLong() / (kShareOfCap * direct.cap_bits_per_second());
  return std::clamp(from_seconds(seconds), kLeastGap, kIdleBeat);
}

}  // namespace

void RackLinks::step(Changes& changes) {
  for (const auto& host : changes.hosts) {
    const std::string& rack = records_.rack_of(host);
    if (rack.empty() || health(host).presence != Health::kUnknown) continue;
    const Link& known = open_link(rack);
    if (known.settled || known.given_up) update_health(rack);
  }
  if (changes.leads) follow_leads();
  const Time long_ago = now() - kPatience;
  // If this process itself was stopped, the racks' silence is no sign that they have failed.
  const bool stalled = now() > std::exchange(last_step_, now()) + kIdleBeat;
  for (auto& [rack, link] : links_) {
    if (stalled) link.heard = now();
    if (link.given_up || link.heard > long_ago) continue;
    link.given_up = true;
    update_health(rack);
  }
  all_polled_ = all_polled_ || now() > last_first_answer_ + kRollCallSilence ||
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

void RackLinks::follow_leads() {
  for (const auto& [rack, lead] : records_.ledger.leads.all()) {
    Link& link = open_link(rack);
    if (link.lead == lead.revision) continue;
    if (std::exchange(link.lead, lead.revision) != 0) {
      link.failed_at = link.heard = now();
      hosts_[link.lead_host].left = now();  // even if it is back before the next roll call
      disconnect(link);
    }
    link.lead_host = lead.record.host();
    term_.start("following rack " + rack,
                [this, rack, lead] { return follow(rack, lead.revision, lead.record); });
  }
}

void RackLinks::disconnect(Link& link) {
  if (link.connection) std::exchange(link.connection, nullptr)->close("it is no longer needed");
  link.reachable = false;
  link.changed.notify();
}

Task<> RackLinks::follow(std::string rack, etcd::Revision lead, proto::LeadRecord record) {
  Link& link = links_[rack];
  const auto replaced = [&] { return link.lead != lead || term_.over(); };
  for (Duration pause = 20ms; !replaced(); pause = std::min<Duration>(2 * pause, kIdleBeat)) {
    const auto error = co_await attempt(converse(rack, lead, record));
    if (replaced()) break;
    if (link.reachable) {
      spdlog::warn("lost {}, the lead of rack {}: {}", record.host(), rack,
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

Task<> RackLinks::converse(std::string rack, etcd::Revision lead, proto::LeadRecord record) {
  Link& link = links_[rack];
  const net::ConnectionPtr connection = co_await network_.dial(record.host(), record.address());
  if (link.lead != lead || term_.over()) {
    connection->close("it is no longer needed");
    co_return;
  }
  link.connection = connection;
  const auto dropped = [&] { return link.connection != connection; };
  for (Time due; !dropped();) {
    const proto::Direct direct = compose(link);
    const Time sent = now();
    due = std::max(due, sent - kBurst) + gap_after(direct);
    proto::RackReport report;
    try {
      report = co_await connection->call<proto::RackReport>(direct, kCallTimeout);
    } catch (const Error&) {
      for (const auto& lost : direct.reconcile()) request_reconcile(lost.host(), lost.guest());
      throw;
    }
    if (dropped()) break;
    absorb(rack, direct, report);
    link.asked = sent;
    const bool busy = !direct.gangs().empty() || !report.settled() ||
                      link.heard_hosts.size() < records_.hosts_in(rack).size();
    co_await link.changed.until([&] { return dropped() || link.dirty; },
                                sent + (busy ? kBusyBeat : kIdleBeat));
    co_await link.changed.until(dropped, due);
  }
}

proto::Direct RackLinks::compose(Link& link) const {
  proto::Direct direct;
  direct.set_term(term_.number());
  direct.set_cap_bits_per_second(link.spec.cap);
  direct.mutable_gangs()->Add(link.spec.gangs.begin(), link.spec.gangs.end());
  direct.mutable_orders()->Add(link.spec.orders.begin(), link.spec.orders.end());
  direct.mutable_cordoned()->Add(link.spec.cordoned.begin(), link.spec.cordoned.end());
  direct.set_unordered_bytes(link.spec.unordered_bytes);
  for (size_t n = 0; n < kReconcileRequestsPerSync && !link.to_reconcile.empty(); ++n) {
    const auto [host, guest] = link.to_reconcile.extract(link.to_reconcile.begin()).value();
    auto* reconcile = direct.add_reconcile();
    reconcile->set_host(host);
    reconcile->set_guest(guest);
  }
  link.dirty = !link.to_reconcile.empty();
  return direct;
}

void RackLinks::absorb(const std::string& rack, const proto::Direct& sent,
                       const proto::RackReport& report) {
  Link& link = links_[rack];
  Names gangs;
  for (const auto& gang : sent.gangs()) gangs.insert(gang.id());
  if (!link.reachable || link.gangs != gangs || link.cap != sent.cap_bits_per_second()) {
    term_.wake();
  }
  link.gangs = std::move(gangs);
  // The lead takes up a new cap at the instant of its report.
  link.meter.note(report, std::exchange(link.cap, sent.cap_bits_per_second()), now());
  link.reachable = true;
  if (!std::exchange(link.tried, true)) last_first_answer_ = now();
  const bool was_given_up = std::exchange(link.given_up, false);
  link.heard = now();
  link.started.clear();
  for (const proto::MoveProgress& move : report.started()) link.started[move.id()] = move;

  const bool was_settled = std::exchange(link.settled, report.settled());
  if (!report.hosts_unchanged()) link.heard_hosts = {report.hosts().begin(), report.hosts().end()};
  if (!report.hosts_unchanged() || was_settled != link.settled || was_given_up) update_health(rack);
}

void RackLinks::update_health(const std::string& rack) {
  const Link& link = links_[rack];
  for (const auto& host : records_.hosts_in(rack)) {
    const auto heard = std::ranges::find(link.heard_hosts, host, &proto::HostHealth::name);
    if (heard != link.heard_hosts.end() && !link.given_up) {
      hosts_[host].disk_free = heard->disk_free_bytes();
      hosts_[host].bytes_per_second = heard->bytes_per_second();
      // The host may have restarted so quickly that its absence was not noticed.
      const std::string boot_id = std::exchange(hosts_[host].boot_id, heard->boot_id());
      if (!boot_id.empty() && boot_id != heard->boot_id()) links_[rack].failed_at = now();
      mark(host, Health::kLive);
    } else if (link.settled || link.given_up) {
      mark(host, Health::kAway);
    }
  }
}

void RackLinks::mark(const std::string& host, Health::Presence presence) {
  Health& health = hosts_[host];
  const auto before = std::exchange(health.presence, presence);
  if (before == presence) return;
  health.since = now();
  if (presence == Health::kAway) health.left = now();
  changed_.insert(host);
  term_.wake();
  if (before == Health::kUnknown) return;
  links_[records_.rack_of(host)].failed_at = now();
  spdlog::info("host {} is {}", host, presence == Health::kLive ? "live" : "away");
  request_reconcile(host);
}

void RackLinks::set_spec(const std::string& rack, RackSpec spec) {
  Link& link = open_link(rack);
  link.spec.unordered_bytes = spec.unordered_bytes;  // this alone is no reason to call
  if (same(link.spec, spec)) return;
  link.spec = std::move(spec);
  link.dirty = true;
  link.changed.notify();
}

void RackLinks::request_reconcile(const std::string& host, const std::string& guest) {
  if (away(host) || records_.rack_of(host).empty()) return;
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
  while (link.asked < called && now() < called + 2 * kIdleBeat) co_await sleep(5ms);
}

Names RackLinks::silent() const {
  Names racks;
  for (const auto& [rack, link] : links_) {
    if (link.given_up && link.lead != 0) racks.insert(rack);
  }
  return racks;
}

bool RackLinks::expects(const std::string& rack, const std::string& gang, uint64_t cap) const {
  const Link& known = link(rack);
  return known.reachable && known.cap <= cap && known.gangs.contains(gang);
}

bool RackLinks::started(const std::string& rack, uint64_t move) const {
  return link(rack).started.contains(move);
}

double RackLinks::share_left(const std::string& rack, uint64_t move) const {
  const auto found = link(rack).started.find(move);
  if (found == link(rack).started.end()) return 1;
  return found->second.share_left() >= 0 ? std::min(found->second.share_left(), 1.0F) : 0;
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

}  // namespace gangway::control
