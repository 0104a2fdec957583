#include "etcd/supervisor/trust_keeper.h"

#include <spdlog/spdlog.h>

#include "etcd/supervisor/connections.h"
#include "etcd/supervisor/issuer.h"
#include "etcd/supervisor/recovery_plan.h"

namespace gangway::etcd {
namespace {

using enum RestartTurn::Needs;

constexpr Duration kInterval = 1s;
constexpr Duration kComplaintInterval = 10s;
constexpr Duration kTimeToLoadCertificate = 1200ms;  // a new one, that came with the list
// A member that has not served for this long has no vote to lose. An election takes less.
constexpr Duration kOutOfService = 5s;
// A connection lasts for one to two of these. A backup or a snapshot takes far less.
constexpr Duration kLifeOfConnection = 30min;

Task<> repeat(std::string danger, std::function<Task<>()> step) {
  for (Time next_complaint;; co_await sleep(kInterval)) {
    const auto failure = co_await try_await(step());
    if (!failure || now() < next_complaint) continue;
    spdlog::error("{}: {}", danger, failure->what());
    next_complaint = now() + kComplaintInterval;
  }
}

}  // namespace

TrustKeeper::TrustKeeper(const SupervisorSettings& settings, net::Network& network, Member& member,
                         Membership& membership, Supervisor supervisor)
    : settings_(settings),
      network_(network),
      member_(member),
      membership_(membership),
      supervisor_(std::move(supervisor)),
      admissions_(settings, network.credentials(), member.files().path() / "shown.pem"),
      turn_(settings, network),
      refused_(admissions_.refused_serials()) {
  member_.use_certificate_of(network_.credentials());
}

void TrustKeeper::start() {
  spawn("following the TLS files for etcd",
        repeat("etcd may accept a certificate that is revoked", [this] { return follow_files(); }));
  spawn("following whom etcd trusts",
        repeat("etcd may not trust the right certificates", [this]() -> Task<> {
          co_await follow_admissions();
          co_await follow_issuer();
        }));
  spawn("ending etcd's refused connections",
        repeat("a revoked certificate may still be connected to etcd",
               [this] { return end_refused_connections(); }));
  spawn("ending etcd's old connections", end_old_connections());
}

Task<> TrustKeeper::prepare_start() { admit(co_await admissions_.decide()); }

Task<> TrustKeeper::follow_files() {
  if (supervisor_.is_up_to_date()) up_to_date_at_ = now();
  member_.use_certificate_of(network_.credentials());
  if (member_.running()) member_.follow_revocations();
  co_return;
}

// A list does not say which role a serial number has, so any new one counts.
Task<> TrustKeeper::end_refused_connections() {
  const std::set<std::string> refused = admissions_.refused_serials();
  if (!std::ranges::includes(refused_, refused)) {
    // The other members are to call again with the certificates that came with the list.
    co_await sleep(kTimeToLoadCertificate + kInterval);
    co_await follow_files();
    try {
      if (member_.running()) end_connections(member_.process(), [](ino_t) { return true; });
      spdlog::info("ended etcd's connections, since a certificate was revoked or has expired");
    } catch (const std::exception& failure) {
      spdlog::warn("etcd must restart to end its connections: {}", failure.what());
      owes_restart_ = true;
    }
  }
  refused_ = refused;
}

Task<> TrustKeeper::end_old_connections() {
  for (std::set<ino_t> old;;) {
    co_await sleep(kLifeOfConnection);
    try {
      if (member_.running())
        old = end_connections(member_.process(), [&](ino_t each) { return old.contains(each); });
    } catch (const std::exception& failure) {
      spdlog::warn("an expired certificate may still be connected to etcd: {}", failure.what());
    }
  }
}

// To shut a member out cannot wait. To let one in cannot wait for a spare vote, which it would be.
Task<> TrustKeeper::follow_admissions() {
  co_await admissions_.look_around();
  if (supervisor_.is_up_to_date() && admissions_.knows_unlisted())
    co_await try_await(forget_removed_members());
  Admissions::Verdict verdict = co_await admissions_.decide();
  const auto shuts_out_more = [&] {
    return !std::ranges::includes(admitted_.shut_out, verdict.shut_out);
  };
  if (shuts_out_more()) {
    co_await sleep(kTimeToLoadCertificate);
    verdict = co_await admissions_.decide();
  }
  const bool must_restart = verdict != admitted_ || owes_restart_;
  if (must_restart && !shuts_out_more() && now() < up_to_date_at_ + kOutOfService) {
    if (!co_await take_turn(kOnlyTheTurn)) co_return;
    verdict = co_await admissions_.decide();
  }
  if (owes_restart_) restart();
  admit(verdict);
}

Task<> TrustKeeper::follow_issuer() {
  if (!member_.running()) co_return;
  const std::string issuer = issuer_in(settings_.tls.certificate);
  const std::string old = member_.issuer();
  if (issuer == old) co_return;
  member_.check_can_start_again();
  bool is_due = false;
  if (!has_signed(old, read_file(settings_.tls.certificate))) {
    // Members with different issuers refuse each other, so they cannot go in turn.
    const std::set<std::string> holders = co_await admissions_.members_signed_by(issuer);
    is_due =
        holders.contains(settings_.name) && holders.size() >= majority_of(settings_.members.size());
  } else {
    // Once the old one has expired, etcd takes no new connection anyway.
    is_due = has_expired(old) || co_await take_turn(kASpareVote);
  }
  if (is_due && member_.issuer() == old) restart();
}

Task<bool> TrustKeeper::take_turn(RestartTurn::Needs needs) {
  bool is_taken = false;
  if (supervisor_.is_up_to_date()) co_await try_await(turn_.try_take(needs), is_taken);
  if (is_taken) co_await try_await(give_lead_away());
  co_return is_taken;
}

// An election would lengthen the pauses that wait for the store.
Task<> TrustKeeper::give_lead_away() {
  if (!(co_await membership_.health()).leader) co_return;
  for (const auto& [name, peer] : co_await poll_peers(network_, settings_.members)) {
    if (peer.serving() && name != settings_.name) co_return co_await membership_.hand_lead_to(name);
  }
}

Task<> TrustKeeper::forget_removed_members() {
  if (co_await membership_.has_only_listed_seats()) admissions_.forget_unlisted();
}

void TrustKeeper::admit(const Admissions::Verdict& verdict) {
  member_.admit_only(verdict.only);
  if (std::exchange(admitted_, verdict) == verdict) return;
  for (const std::string& name : verdict.shut_out)
    spdlog::warn("{} is shut out of the store, until it shows a valid certificate", name);
  restart();
}

void TrustKeeper::restart() {
  owes_restart_ = false;
  if (!member_.running()) return;
  spdlog::info("stopping etcd, since the certificates that it may trust have changed");
  supervisor_.stop_etcd();
}

}  // namespace gangway::etcd
