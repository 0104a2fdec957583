#include "rack/member.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/lists.h"
#include "base/names.h"
#include "proto/leaders.pb.h"
#include "rack/host_flags.h"
#include "rack/leader.h"

namespace gangway::rack {
namespace {

constexpr Duration kHealthCheck = 2s;
constexpr Duration kGrantorSearch = 500ms;
constexpr Duration kFitnessCheck = 1s;
constexpr int kUnfitChecksToLeave = 3;
constexpr Duration kMaxStandAside = 30s;

bool same(const proto::Standstill& a, const proto::Standstill& b) {
  return a.why() == b.why() && std::ranges::equal(a.guests(), b.guests());
}

bool differs_much(const proto::HostHealth& a, const proto::HostHealth& b) {
  const auto [less, more] = std::minmax({a.disk_free_bytes(), b.disk_free_bytes()});
  return more - less > more / 8 || a.slow() != b.slow() || a.inventory() != b.inventory() ||
         !std::ranges::equal(a.standstills(), b.standstills(), same);
}

// Any host may have become the leader.
void check_view(const proto::RackView& view) {
  constexpr int kMaxHosts = 1024;
  constexpr int kMaxGangs = 256;
  const auto is_sound = [](const proto::Gang& gang) {
    return is_name(gang.id()) && gang.fingerprint_bytes() >= 1 && gang.fingerprint_bytes() <= 8;
  };
  if (view.hosts_size() > kMaxHosts || view.gangs_size() > kMaxGangs ||
      !std::ranges::all_of(view.gangs(), is_sound)) {
    throw Error(Error::kInvalid, "the leader's view of the rack is malformed");
  }
}

}  // namespace

Member::Member(net::Network& network, ledger::Client& ledger,
               std::function<proto::HostHealth()> health)
    : network_(network), ledger_(ledger), health_(std::move(health)) {
  ledger.pacer = &ledger_pacer_;
  net::Router& router = network.router();
  using enum net::Allow;
  Leader::route(router, [this] { return own_leader(); });
  router.on<proto::RackView>(kOwnRack, [this](auto& view, net::Call& call) -> Task<proto::Done> {
    require_leader(call);
    adopt(view);
    co_return proto::Done();
  });
  router.on<proto::SucceedLeader>(kOwnRack, [this](auto&, net::Call& call) -> Task<proto::Done> {
    require_leader(call);
    co_await become_leader(followed_term_, Predecessor::kHasResigned);
    co_return proto::Done();
  });
  router.on<proto::LeaveLeader>(kControl, [this](auto& order, net::Call&) -> Task<proto::Done> {
    if (why_unfit().empty()) co_await try_await(become_leader(order.term()));
    if (connection_ && connection_->peer().name == order.host())
      connection_->close("it has been deposed");
    co_return proto::Done();
  });
  router.on<proto::AwaitSlowness>(kOwnRack, [this](auto&, net::Call&) -> Task<proto::HostHealth> {
    co_await health_changed_.until([&] { return slowness_ != proto::NOT_SLOW; }, now() + 5s);
    co_return this->health();
  });
}

// The record may name this host's last daemon, until the others have elected another leader.
Task<> Member::find_grantor() {
  co_await try_await(dial_grantor());
  spawn("finding a leader for grants", [this]() -> Task<> {
    for (co_await sleep(kGrantorSearch); followed_term_ == 0; co_await sleep(kGrantorSearch)) {
      if (!ledger_pacer_.has_leader()) co_await try_await(dial_grantor());
    }
  });
}

Task<> Member::dial_grantor() {
  const proto::LeaderRecord leader = (co_await ledger_.elect_leader(proto::ElectLeader())).record();
  if (leader.host().empty() || leader.host() == name()) co_return;
  const net::ConnectionPtr connection =
      co_await network_.dial(leader.host(), leader.address(), network_.failure_timeout() / 4);
  followed_term_ == 0 ? ledger_pacer_.use(connection) : connection->close("this host has joined");
}

// Such a host keeps its old connections, but can make no use of a new one. As a leader it would
// close its rack, and as a dedup server it would hold up its neighbours' moves.
std::string Member::why_unfit() {
  if (network_.credentials().expiry_unix_seconds() < unix_ms() / 1000)
    return "its certificate has expired; see `gangway certs`";
  if (network_.peers().is_short_of_memory()) return "this daemon is over its daemon_memory";
  return "";
}

Task<> Member::leave_while_unfit() {
  for (int checks = 0;; co_await sleep(kFitnessCheck)) {
    const std::string reason = why_unfit();
    checks = reason.empty() ? 0 : checks + 1;
    if (checks % 60 == kUnfitChecksToLeave) spdlog::error("staying out of the rack: {}", reason);
    if (checks < kUnfitChecksToLeave) continue;
    if (own_leader_) own_leader_->stop();
    if (connection_) connection_->close(reason);
  }
}

Task<> Member::run() {
  spawn("checking this host's fitness", leave_while_unfit());
  for (int64_t lost_term = 0;;) {
    for (; !why_unfit().empty(); lost_term = 0) co_await sleep(200ms);
    try {
      lost_term = co_await serve_one_leader(lost_term);
      continue;
    } catch (const Error& error) {
      spdlog::warn("finding the rack's leader: {}", error.what());
    }
    lost_term = 0;
    co_await sleep(200ms);
  }
}

void Member::leave() {
  if (own_leader_) std::exchange(own_leader_, nullptr)->stop();
  if (connection_) connection_->close("the store has changed");
  takeover_notice_ = 0;
  elected_.Clear();
}

// Returns that leader's term once it is lost.
Task<int64_t> Member::serve_one_leader(int64_t lost_term) {
  proto::Leader leader;
  if (co_await has_ignored_notice(lost_term)) {
    leader = co_await become_leader(lost_term);
  } else {
    leader = co_await ledger_.elect_leader(proto::ElectLeader());
    // That answer is from a cache. It may still name a deposed leader, which would keep this host.
    if (leader.term() < elected_.term()) leader = elected_;
  }
  if (leader.term() == 0) leader = co_await become_leader(0);
  Duration stand_aside = 200ms;
  for (const Time began = now();;) {
    if (own_leader_ && own_leader_->term() < leader.term()) own_leader_->stop();
    const auto unreachable = co_await try_await(follow(leader, leader.term() == lost_term));
    if (!unreachable) co_return leader.term();
    spdlog::warn("joining the rack's leader: {}", unreachable->what());
    if (own_leader_ && own_leader_->term() == leader.term() && !own_leader_->stopped()) {
      // The fault is this host's, so the others get more and more time between its elections.
      own_leader_->stop();
      co_await sleep(std::exchange(stand_aside, std::min(2 * stand_aside, kMaxStandAside)));
    }
    co_await sleep(20ms);
    if (const std::string reason = why_unfit(); !reason.empty())
      throw Error(Error::kFailed, "{}", reason);
    // A slow host may itself be why it cannot join. If the leader is gone, others will replace it.
    const bool holds_back =
        slowness_ != proto::NOT_SLOW && now() < began + 4 * network_.failure_timeout();
    leader = co_await (holds_back ? ledger_.elect_leader(proto::ElectLeader())
                                  : become_leader(leader.term()));
    if (leader.term() == 0) leader = co_await become_leader(0);
  }
}

// Throws if the leader cannot be joined, and otherwise returns when it is lost.
Task<> Member::follow(const proto::Leader& leader, bool in_haste) {
  followed_term_ = leader.term();
  // A leader that has just been silent for the whole failure timeout gets only a short extra wait.
  const Duration allowed = in_haste ? network_.failure_timeout() / 4 : network_.failure_timeout();
  const net::ConnectionPtr connection =
      co_await network_.dial(leader.record().host(), leader.record().address(), allowed);
  proto::Join join;
  *join.mutable_health() = health();
  join.set_address(network_.address());
  join.set_incarnation(incarnation_);
  connection_ = connection;
  proto::Holdings holdings;
  for (const auto& [rack, account] : grants_) account->use(connection, holdings);
  ledger_pacer_.use(connection);
  holdings.set_in_doubt(ledger_pacer_.in_doubt());
  connection->tell(holdings);
  connection->on_peer_quiet = [this, term = leader.term()] {
    if (view_.gangs().empty()) return;
    spawn("writing a takeover notice",
          [this, term]() -> Task<> { co_await give_takeover_notice(term); });
  };
  try {
    co_await connection->call<proto::Done>(join);
  } catch (const Error& error) {
    connection->close(error.what());
    throw;
  }
  changed_.notify();

  spawn("reporting health", report_health(connection, join));
  const std::string reason = co_await connection->watch();
  spdlog::warn("lost the rack's leader {}: {}", leader.record().host(), reason);
}

Task<> Member::report_health(net::ConnectionPtr leader, proto::Join join) {
  for (; leader->is_open(); co_await health_changed_.wait(now() + kHealthCheck)) {
    if (const proto::HostHealth latest = health(); differs_much(latest, join.health())) {
      *join.mutable_health() = latest;
      leader->tell(join);
    }
  }
}

proto::HostHealth Member::health() const {
  proto::HostHealth health = health_();
  health.set_slow(slowness_);
  health.set_inventory(inventory_);
  health.mutable_standstills()->Add(standstills_.begin(), standstills_.end());
  return health;
}

void Member::set_standstills(const std::vector<proto::Standstill>& standstills) {
  if (std::ranges::equal(standstills_, standstills, same)) return;
  standstills_ = standstills;
  health_changed_.notify();
}

// A takeover notice replaces nobody. But if the leader does not answer it, and is replaced later,
// the next leader can start granting that much sooner. Returns the notice that stands, or 0.
Task<int64_t> Member::give_takeover_notice(int64_t term) {
  proto::ElectLeader request;
  request.set_action(proto::ElectLeader::GIVE_NOTICE);
  request.set_term(term);
  const int64_t standing =
      (co_await ledger_.elect_leader(request, network_.failure_timeout())).takeover_notice();
  if (standing > takeover_notice_) {
    takeover_notice_ = standing;
    notice_written_at_ = now();
  }
  co_return standing;
}

// Such a leader is silent to the ledger too, so it is not worth another try.
Task<bool> Member::has_ignored_notice(int64_t term) {
  const int64_t notice = takeover_notice_;
  const Duration age = now() - notice_written_at_;
  if (term == 0 || notice == 0 || slowness_ != proto::NOT_SLOW ||
      age < Uplink::kConfirmationLasts / 2 || age > network_.failure_timeout()) {
    co_return false;
  }
  co_return co_await give_takeover_notice(term) == notice;
}

Task<proto::Leader> Member::become_leader(int64_t term, Predecessor predecessor) {
  proto::ElectLeader take;
  take.set_action(proto::ElectLeader::TAKE);
  take.set_term(term);
  take.set_address(network_.address());
  proto::Leader leader;
  const Time asked = now();
  campaigning_ = true;
  const auto error = co_await try_await(ledger_.elect_leader(take), leader);
  campaigning_ = false;
  changed_.notify();
  if (error) throw Error(*error);
  elected_ = leader;
  if (leader.record().host() == name() && (!own_leader_ || own_leader_->term() < leader.term())) {
    if (own_leader_) own_leader_->stop();
    const bool unanswered = takeover_notice_ != 0 && leader.takeover_notice() == takeover_notice_;
    // If this host has met a later leader meanwhile, it may have replaced that one instead.
    const bool resigned = predecessor == Predecessor::kHasResigned && followed_term_ == term;
    std::optional<Time> vacant_since;
    if (term != 0) vacant_since = unanswered ? notice_written_at_ : now();
    if (resigned) vacant_since = asked - Uplink::kConfirmationLasts;
    own_leader_ = std::make_shared<Leader>(network_, ledger_, leader, vacant_since, view_);
    own_leader_->start(/*hosts_absent=*/resigned ? 0 : 1);
  }
  co_return leader;
}

Task<std::shared_ptr<Leader>> Member::own_leader() {
  // Others may hear that this host has won before it does.
  const auto leading = [&] { return own_leader_ && !own_leader_->stopped(); };
  co_await changed_.until([&] { return leading() || !campaigning_; });
  if (!leading()) throw Error(Error::kConflict, "does not lead its rack");
  co_return own_leader_;
}

// A slow leader resigns, but may need long to hang up.
Task<> Member::leave_when_replaced(net::ConnectionPtr leader, int64_t term) {
  for (const Time end = now() + network_.failure_timeout(); leader->is_open() && now() < end;) {
    co_await sleep(50ms);
    if ((co_await ledger_.elect_leader(proto::ElectLeader())).term() > term)
      leader->close("it has resigned");
  }
}

void Member::adopt(const proto::RackView& view) {
  check_view(view);
  const proto::RackView old = std::exchange(view_, view);
  for (const proto::RackView::Host& host : old.hosts()) {
    const proto::RackView::Host* still = find_host(host.name());
    if (still == nullptr) {
      network_.disconnect_shared(host.name(), host.address(),
                                 "the leader no longer lists this host as live");
    } else if (still->slow() != proto::NOT_SLOW && host.slow() == proto::NOT_SLOW) {
      // The calls that wait for it fail, and so can go to another host. A slow link is also freed
      // of their replies. But a host that is short of cores must be spared new handshakes.
      if (still->slow() == proto::SLOW_LINK) {
        network_.disconnect_shared(host.name(), host.address(), "it has become slow");
      } else {
        network_.abandon_shared_calls(host.name(), host.address(), "it has become slow");
      }
    }
  }
  if (const auto connection = leader(); connection && must_resign(view, connection->peer().name) &&
                                        !must_resign(old, connection->peer().name)) {
    spawn("awaiting the next leader", leave_when_replaced(connection, followed_term_));
  }
  for (const proto::Gang& gang : view.gangs()) permissions_.renew(gang.id());
  changed_.notify();
}

const proto::RackView::Host* Member::find_host(std::string_view name) const {
  const auto host = std::ranges::find(view_.hosts(), name, &proto::RackView::Host::name);
  return host == view_.hosts().end() ? nullptr : &*host;
}

bool Member::is_slow(std::string_view name) const {
  return slowness_in(view_, name) != proto::NOT_SLOW;
}

void Member::set_slowness(proto::Slowness slowness) {
  slowness_ = slowness;
  health_changed_.notify();
}

void Member::set_inventory(uint64_t digest) {
  if (std::exchange(inventory_, digest) != digest)
    health_changed_.notify();  // report_health() waits for that
}

Task<proto::Gang> Member::gang(std::string id) {
  const auto find = [&] { return std::ranges::find(view_.gangs(), id, &proto::Gang::id); };
  const auto announced = [&] { return find() != view_.gangs().end(); };
  if (!co_await changed_.until(announced, now() + 2 * network_.failure_timeout())) {
    throw Error(Error::kNotFound, "the rack's leader has not announced drain {:.64}", id);
  }
  co_return (co_await permissions_.get(id))->gang();
}

Task<proto::Gang> Member::gang_of_drain(std::string id) {
  proto::Gang terms = co_await gang(id);
  const auto is_adopted = [](const auto& access) { return !access.gang().is_staging(); };
  for (const Time deadline = now() + network_.failure_timeout(); terms.is_staging();) {
    if (now() >= deadline) throw Error(Error::kConflict, "no drain has adopted staging {:.64}", id);
    terms = (co_await permissions_.get(id, is_adopted))->gang();
    if (terms.is_staging()) co_await sleep(50ms);  // the ledger answers from a cache
  }
  co_return terms;
}

bool Member::is_in_drain() const {
  return !std::ranges::all_of(view_.gangs(), &proto::Gang::is_staging);
}

bool Member::is_staging(const std::string& gang) const {
  const auto found = std::ranges::find(view_.gangs(), gang, &proto::Gang::id);
  return found != view_.gangs().end() && found->is_staging();
}

net::ConnectionPtr Member::leader() const {
  return connection_ && connection_->is_open() ? connection_ : nullptr;
}

GrantAccount& Member::grants_to(const std::string& rack) {
  std::shared_ptr<GrantAccount>& account = grants_[rack];
  if (!account) {
    account = std::make_shared<GrantAccount>(rack);
    proto::Holdings none;
    account->use(connection_, none);
  }
  return *account;
}

void Member::tell_progress(const proto::MoveProgress& progress) const {
  if (const net::ConnectionPtr connection = leader()) connection->tell(progress);
}

void Member::require_leader(const net::Call& call) const {
  if (call.connection != connection_) {
    throw Error(Error::kDenied, "{} is not this host's leader", call.caller().name);
  }
}

}  // namespace gangway::rack
