#include "control/controllers/restart_gate.h"

#include "ledger/rules/domains.h"
#include "ledger/rules/guests.h"

namespace gangway::control {
namespace {

std::string or_insist(const std::string& awaited, const proto::GuestRecord& guest) {
  return fmt::format("{}; if you are sure that no host runs it or will, run `gangway vm reboot {}`",
                     awaited, guest.definition().name());
}

// Whether its own host has had its definition, and perhaps a newer one than the store has. A host
// that has not described it may have lost it as it arrived. After a first try to start it there,
// its note may lack an instance.
bool may_have_changed_at_home(const proto::GuestRecord& guest) {
  const proto::Restart& restart = guest.restart();
  return restart.origin() == proto::Restart::RECORD && restart.home().empty() &&
         !restart.is_unguarded() && guest.defined_by() == guest.owner() &&
         (restart.is_unconfirmed() ||
          guest.definition().libvirt().obstacle().starts_with(ledger::kOutdated));
}

}  // namespace

RestartGate::Verdict RestartGate::judge(const proto::GuestRecord& guest, Time stopped_since,
                                        bool is_insisted) {
  if (std::string awaited = awaited_after_new_store(cluster_, fencing_, guest, is_insisted);
      !awaited.empty())
    return {.awaited = std::move(awaited)};
  if (!guest.definition().has_libvirt())
    return {.awaited = is_insisted ? "" : awaited_of_unknown_hosts(guest)};
  if (const std::string& key = cluster_.settings.unknown; !key.empty() && !is_insisted) {
    const auto awaited = fmt::format("the store's unreadable record {} to be repaired", key);
    return {.awaited = or_insist(awaited, guest)};  // it may forbid restarts
  }

  const DomainSearch::Result* found = search_.find(guest, stopped_since);
  if (found == nullptr) return {.is_asking = true};
  if (!found->running.empty()) {
    const std::string& host = *found->running.begin();
    return {.awaited = fmt::format("{} to take it up, since it runs there{}", host,
                                   cluster_.libvirt.has_libvirt(host)
                                       ? "; if a `virsh migrate` that never ended has left it "
                                         "paused there, destroy that copy"
                                       : "; that takes guests.libvirt_uri")};
  }
  const std::string& home = guest.owner();
  const bool has_answered = found->answered->contains(home) && cluster_.libvirt.has_libvirt(home);
  if (is_insisted) return {.may_stay = has_answered};

  std::string of_silent = awaited_of_silent(guest, *found->answered);
  if (of_silent.empty()) of_silent = awaited_of_unknown_hosts(guest);
  if (guest.restart().origin() != proto::Restart::RECORD) {
    std::string awaited = of_silent.empty() ? awaited_of_unlisted(guest, *found) : of_silent;
    if (!awaited.empty()) return {.awaited = std::move(awaited)};
  }
  // A site that returns from a blackout with one host dead must start the other hosts' domains. If
  // a domain had been stopped or migrated, the guard on its own host would have noted that. But
  // only the store knows of a restart while that host was off, and a backup may lack it.
  const std::string& other = guest.also_runs_on();
  const bool is_vouched_for =
      found->guarded.contains(home) && !guest.restart().has_from_backup() &&
      (other.empty() || found->answered->contains(other) || fencing_.is_known_off(other));
  if (!of_silent.empty() && !is_vouched_for) return {.awaited = of_silent};
  if (guest.restart().has_from_backup()) {
    if (std::string awaited = awaited_of_unlisted(guest, *found); !awaited.empty())
      return {.awaited = std::move(awaited)};
  }
  if (has_answered && may_have_changed_at_home(guest) && !found->guarded.contains(home) &&
      !found->defined.contains(home)) {
    return {.awaited = fmt::format("your word, since {} may have changed it without reporting, and "
                                   "has lost its definition; if its "
                                   "disks are as before, run `gangway vm reboot {}`",
                                   home, guest.definition().name())};
  }
  const std::string only_at_home = why_only_at_home(guest);
  return {.awaited_to_leave = only_at_home.empty() ? of_silent : only_at_home,
          .may_stay = has_answered};
}

std::string awaited_after_new_store(const ClusterView& cluster, Fencing& fencing,
                                    const proto::GuestRecord& guest, bool is_insisted) {
  const std::string& name = guest.definition().name();
  for (const auto& [host, stored] : cluster.ledger.hosts.all()) {
    const auto& unmanaged = stored.record.unmanaged_guests();
    const bool is_named = has(unmanaged, name);
    // The search finds a domain, whether or not the list had room for it.
    const bool may_be_left_out = unmanaged.size() >= ledger::kMaxUnmanagedNames && !is_insisted &&
                                 !guest.definition().has_libvirt();
    if (!(is_named || may_be_left_out) || fencing.is_known_off(host)) continue;
    // That was the guest's own host under another name, in the boot with which it was lost.
    if (host != guest.owner() && stored.record.boot_id() == guest.boot_id() &&
        cluster.racks.unreachable(host) && !fencing.evidence(guest).empty()) {
      continue;
    }
    const std::string awaited =
        fmt::format("{} to end {}; see `gangway status`{}", host,
                    is_named ? "its own copy" : "its unmanaged guests",
                    cluster.racks.live(host) ? "" : ", or forget that host if it no longer exists");
    return is_named ? awaited : or_insist(awaited, guest);
  }
  for (const auto& [host, dispute] : cluster.ledger.disputes.all()) {
    // The search for a domain deals with silent hosts.
    const bool is_unheard = dispute.record.was_silent() && !guest.definition().has_libvirt();
    if (is_insisted || !(dispute.record.accepted() || is_unheard) || fencing.is_known_off(host))
      continue;
    return or_insist(host + " to tell the accepted store what it runs", guest);
  }
  // Such a record may say either of those things.
  const auto& unreadable = cluster.ledger.disputes.unreadable();
  if (!unreadable.empty() && !is_insisted) {
    const std::string key = cluster.ledger.disputes.key(unreadable.begin()->first);
    return or_insist(fmt::format("the store's unreadable record {} to be repaired", key), guest);
  }
  return "";
}

// A backup knows nothing of the hosts that were added after it, and the guest may have gone there.
std::string RestartGate::awaited_of_unknown_hosts(const proto::GuestRecord& guest) const {
  const uint64_t later = guest.restart().from_backup().hosts();
  if (later == 0 || later == cluster_.ledger.hosts_digest()) return "";
  return or_insist(
      "the accepted store to have the same hosts as the one that was lost; one that was added "
      "after the backup may be silent",
      guest);
}

// The store had no true record of such a domain, so it may have run on another host since it ran on
// its own. An empty store does not even know which hosts there are.
std::string RestartGate::awaited_of_unlisted(const proto::GuestRecord& guest,
                                             const DomainSearch::Result& found) {
  for (const std::string& host : found.defined) {
    if (host == guest.owner()) continue;
    return or_insist(host + " to undefine its own definition of it, which may be newer", guest);
  }
  if (guest.restart().origin() != proto::Restart::OTHER_STORE) return "";
  const auto is_as_now = [&](const auto& entry) {
    return entry.second == cluster_.ledger.hosts_digest();
  };
  const auto is_heard = [&](const auto& entry) {
    return found.answered->contains(entry.first) || !cluster_.libvirt.may_run_domains(entry.first);
  };
  if (found.former_hosts->contains(guest.owner()) &&
      std::ranges::all_of(*found.former_hosts, is_as_now) &&
      std::ranges::all_of(cluster_.ledger.hosts.all(), is_heard)) {
    return "";
  }
  return or_insist("all the hosts of the former store to answer", guest);
}

// Any host with libvirt could run the domain, for all that is known of it while it is silent.
std::string RestartGate::awaited_of_silent(const proto::GuestRecord& guest, const Names& answered) {
  std::vector<std::string> silent;
  for (const auto& [host, stored] : cluster_.ledger.hosts.all()) {
    const bool is_own = host == guest.owner();
    if (!is_own && !cluster_.libvirt.may_run_domains(host)) continue;
    // Its own host must also be able to look after its definition.
    const bool has_answered = answered.contains(host) && (!is_own || stored.record.has_libvirt());
    if (!has_answered && !fencing_.is_known_off(host)) silent.push_back(host);
  }
  for (const auto& [host, entry] : cluster_.ledger.hosts.unreadable()) silent.push_back(host);
  if (silent.empty()) return "";
  const std::string others =
      silent.size() > 1 ? fmt::format(" (and {} more)", silent.size() - 1) : "";
  const std::string remedy =
      cluster_.racks.live(silent[0])
          ? "see `gangway doctor`"
          : fmt::format("if it has no power, run `gangway host confirm-off {}`", silent[0]);
  return or_insist(
      fmt::format("libvirt on {}{} to say that it does not run it; {}", silent[0], others, remedy),
      guest);
}

// Returns what the domain waits for if its own host cannot start it, or "" if it may leave.
std::string RestartGate::why_only_at_home(const proto::GuestRecord& guest) {
  const std::string& home = guest.owner();
  const proto::PowerRecord& power = fencing_.power_of(home, guest.boot_id());
  // A host that has been taken over can feign a reboot, to have any XML started elsewhere.
  if (power.evidence().empty() && !fencing_.is_known_off(home)) {
    return or_insist(fmt::format("{0} to start it, since only {0} says that it was lost", home),
                     guest);
  }
  if (!guest.definition().libvirt().lists_boot_needs()) {
    return fmt::format(
        "{} to start it, since an earlier release did not note whether it has firmware variables "
        "or a TPM there; to start it without them, run `gangway vm reboot {}`",
        home, guest.definition().name());
  }
  if (guest.restart().is_unconfirmed() || fencing_.is_unattended(home)) {
    return fmt::format(
        "{} to start it, since that host ran on without reporting; if neither the domain nor "
        "Gangway's hook was changed meanwhile, run `gangway vm reboot {}`",
        home, guest.definition().name());
  }
  // Without a note, that host would also keep a definition that anybody could start.
  if (guest.restart().is_unguarded()) {
    return or_insist(home + " to start it, since its guard against autostart was not confirmed",
                     guest);
  }
  if (guest.definition().libvirt().has_snapshots()) {
    return fmt::format(
        "{} to start it, since only that host's libvirt knows its snapshots; to start it without "
        "those records, run `gangway vm reboot {}`",
        home, guest.definition().name());
  }
  return "";
}

}  // namespace gangway::control
