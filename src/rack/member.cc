#include "rack/member.h"

#include <spdlog/spdlog.h>

#include "rack/lead.h"

#include <algorithm>

#include "base/names.h"

namespace gangway::rack {
namespace {

constexpr Duration kHealthCheck = 2s;

bool differs_much(const proto::HostHealth& a, const proto::HostHealth& b) {
  const auto [less, more] = std::minmax({a.disk_free_bytes(), b.disk_free_bytes()});
  return more - less > more / 8;
}

// Any host may have become the lead.
void check_view(const proto::RackView& view) {
  constexpr int kMostHosts = 1024;
  constexpr int kMostGangs = 256;
  const auto is_sound = [](const proto::Gang& gang) {
    return is_name(gang.id()) && gang.name_bytes() >= 1 && gang.name_bytes() <= 8;
  };
  if (view.hosts_size() > kMostHosts || view.gangs_size() > kMostGangs ||
      !std::ranges::all_of(view.gangs(), is_sound)) {
    throw Error(Error::kInvalid, "the lead's view of the rack is malformed");
  }
}

}  // namespace

Member::Member(net::Network& network, ledger::Client& ledger,
               std::function<proto::HostHealth()> health)
    : network_(network), ledger_(ledger), health_(std::move(health)) {
  Lead::route(network.router(), [this] { return own_lead(); });
  network.router().on<proto::RackView>(net::Allow::kOwnRack,
                                       [this](auto& view, net::Call& call) -> Task<proto::Done> {
                                         require_lead(call);
                                         adopt(view);
                                         co_return proto::Done();
                                       });
}

Task<> Member::run() {
  for (int64_t lost_term = 0;;) {
    try {
      lost_term = co_await serve_one_lead(lost_term);
      continue;
    } catch (const Error& error) {
      spdlog::warn("finding the rack's lead: {}", error.what());
    }
    lost_term = 0;
    co_await sleep(200ms);
  }
}

void Member::leave() {
  if (own_lead_) std::exchange(own_lead_, nullptr)->stop();
  if (connection_) connection_->close("the store has changed");
  challenge_ = 0;
}

// Returns that lead's term once it is lost.
Task<int64_t> Member::serve_one_lead(int64_t lost_term) {
  proto::Lead lead = co_await ledger_.contest_lead(proto::ContestLead());
  if (lead.term() == 0) lead = co_await take_lead(0);
  for (;;) {
    if (own_lead_ && own_lead_->term() < lead.term()) own_lead_->stop();
    const auto unreachable = co_await attempt(follow(lead, lead.term() == lost_term));
    if (!unreachable) co_return lead.term();
    spdlog::warn("joining the rack's lead: {}", unreachable->what());
    co_await sleep(20ms);
    lead = co_await take_lead(lead.term());
  }
}

// Throws if the lead cannot be joined, and otherwise returns when it is lost.
Task<> Member::follow(const proto::Lead& lead, bool in_haste) {
  // A leader that has just been silent for the whole failure timeout gets only a short extra wait.
  const Duration allowed = in_haste ? network_.patience() / 4 : network_.patience();
  const net::ConnectionPtr connection =
      co_await network_.dial(lead.record().host(), lead.record().address(), allowed);
  proto::Join join;
  *join.mutable_health() = health_();
  join.set_address(network_.address());
  join.set_incarnation(incarnation_);
  connection_ = connection;
  connection->on_lull = [this, term = lead.term()] {
    if (!view_.gangs().empty()) spawn("writing a takeover notice", challenge(term));
  };
  try {
    co_await connection->call<proto::Done>(join);
  } catch (const Error& error) {
    connection->close(error.what());
    throw;
  }
  changed_.notify();

  spawn("reporting health", [this, connection, join]() mutable -> Task<> {
    while (connection->is_open()) {
      if (const proto::HostHealth health = health_(); differs_much(health, join.health())) {
        *join.mutable_health() = health;
        connection->tell(join);
      }
      co_await sleep(kHealthCheck);
    }
  });
  const std::string reason = co_await connection->watch();
  spdlog::warn("lost the rack's lead {}: {}", lead.record().host(), reason);
}

// A takeover notice replaces nobody. But if the leader does not answer it, and is replaced later,
// the next leader can start granting that much sooner.
Task<> Member::challenge(int64_t term) {
  proto::ContestLead request;
  request.set_action(proto::ContestLead::CHALLENGE);
  request.set_term(term);
  const int64_t standing =
      (co_await ledger_.contest_lead(request, network_.patience())).challenge();
  if (standing <= challenge_) co_return;
  challenge_ = standing;
  challenged_ = now();
}

Task<proto::Lead> Member::take_lead(int64_t term) {
  proto::ContestLead take;
  take.set_action(proto::ContestLead::TAKE);
  take.set_term(term);
  take.set_address(network_.address());
  proto::Lead lead;
  const auto contest = [&]() -> Task<> { lead = co_await ledger_.contest_lead(take); };
  contesting_ = true;
  const auto error = co_await attempt(contest());
  contesting_ = false;
  changed_.notify();
  if (error) throw Error(*error);
  if (lead.record().host() == name() && (!own_lead_ || own_lead_->term() < lead.term())) {
    if (own_lead_) own_lead_->stop();
    const bool unanswered = challenge_ != 0 && lead.challenge() == challenge_;
    std::optional<Time> vacant_since;
    if (term != 0) vacant_since = unanswered ? challenged_ : now();
    own_lead_ = std::make_shared<Lead>(network_, ledger_, lead, vacant_since, view_);
    own_lead_->start();
  }
  co_return lead;
}

Task<std::shared_ptr<Lead>> Member::own_lead() {
  // Others may hear that this host has won before it does.
  const auto leading = [&] { return own_lead_ && !own_lead_->stopped(); };
  co_await changed_.until([&] { return leading() || !contesting_; });
  if (!leading()) throw Error(Error::kConflict, "does not lead its rack");
  co_return own_lead_;
}

void Member::adopt(const proto::RackView& view) {
  check_view(view);
  const proto::RackView old = std::exchange(view_, view);
  for (const proto::RackView::Host& host : old.hosts()) {
    const proto::RackView::Host* still = find_host(host.name());
    if (still == nullptr)
      network_.hang_up(host.name(), host.address(), "the leader no longer lists this host as live");
  }
  for (const proto::Gang& gang : view.gangs()) permissions_.renew(gang.id());
  changed_.notify();
}

const proto::RackView::Host* Member::find_host(std::string_view name) const {
  const auto host = std::ranges::find(view_.hosts(), name, &proto::RackView::Host::name);
  return host == view_.hosts().end() ? nullptr : &*host;
}

Task<proto::Gang> Member::gang(std::string id) {
  const auto find = [&] { return std::ranges::find(view_.gangs(), id, &proto::Gang::id); };
  const auto announced = [&] { return find() != view_.gangs().end(); };
  if (!co_await changed_.until(announced, now() + 2 * network_.patience())) {
    throw Error(Error::kNotFound, "the rack's lead has not announced drain {:.64}", id);
  }
  co_return (co_await permissions_.get(id))->gang();
}

net::ConnectionPtr Member::lead() const {
  return connection_ && connection_->is_open() ? connection_ : nullptr;
}

void Member::tell_progress(uint64_t move, double share_left, bool bulk_done) const {
  proto::MoveProgress progress;
  progress.set_id(move);
  progress.set_share_left(static_cast<float>(share_left));
  progress.set_bulk_done(bulk_done);
  if (const net::ConnectionPtr connection = lead()) connection->tell(progress);
}

void Member::require_lead(const net::Call& call) const {
  if (call.connection != connection_) {
    throw Error(Error::kDenied, "{} is not this host's lead", call.caller().name);
  }
}

}  // namespace gangway::rack
