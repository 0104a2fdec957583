#include "control/safety/safety.h"

#include "control/fleet/accepted_store.h"
#include "control/fleet/roll_call.h"
#include "control/places/emptied_hosts.h"
#include "control/recover/domain_troubles.h"
#include "control/state/control_host_place.h"
#include "ledger/rules/staging.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

std::string why_in_use(const ClusterView& cluster, const std::string& host,
                       const SafetyEvidence& evidence, const Names& stopping) {
  const HostAnswer& answer = evidence.survey.of(host);
  if (!answer.listing) return "";  // why_silence_matters() judges that
  const Listing& listing = *answer.listing;
  Names spared;
  for (const std::string& name : stopping) {
    const proto::GuestRecord* guest = cluster.records.guest(name);
    if (guest != nullptr && guest->owner() == host)
      spared.insert(guest->definition().libvirt().uuid());
  }
  for (const auto& [uuid, domain] : listing.domains) {
    if (listing.has_process_of(uuid) && !spared.contains(uuid))
      return fmt::format("libvirt on {} runs the domain {}", host, domain.name);
  }
  const auto unsettled = cluster.records.unsettled_on(host);
  const std::string& guest = unsettled.empty() ? listing.tidying_up : unsettled[0]->guest();
  if (!guest.empty()) return fmt::format("{} is still tidying up after {}", host, guest);
  return why_qemu_matters(host, evidence, spared.size());
}

// The drain's hosts that an emulated guest has left since a drain last found them safe.
Names unconfirmed_sources(const Records& records, const proto::DrainRecord& drain) {
  const ledger::Ledger& ledger = records.ledger;
  std::map<std::string, etcd::Revision> safe_at = last_emptied(records);
  Names sources;
  for (const auto& [id, stored] : ledger.drains.readable()) {
    for (const std::string& name : records.moves_of(id)) {
      const proto::MoveRecord& move = *ledger.moves.find(name);
      if (!move.has_domain() && move.handed_over_unix_ms() != 0 &&
          records.covers(drain, move.source()) && stored.revision > safe_at[move.source()]) {
        sources.insert(move.source());
      }
    }
  }
  return sources;
}

// An emulated guest's move commits without a source that is cut off, and the ledger then forgets
// its paused copy. A drain is never safe afterwards if, at its end, a source had such a copy or was
// silent.
Names hosts_with_spare_copies(const ClusterView& cluster, const proto::DrainRecord& drain,
                              const RollCall& roll) {
  if (!cluster.records.open_drains().contains(drain.gang().id())) return {};
  Names sources = unconfirmed_sources(cluster.records, drain);
  std::erase_if(sources, [&](const std::string& host) {
    const auto answer = roll.running.find(host);
    return answer != roll.running.end() ? answer->second.empty()
                                        : cluster.fencing.is_known_off(host);
  });
  return sources;
}

// Those moves start on hosts that are empty, and so may have been called safe already.
std::string why_definitions_matter(const Records& records, const proto::DrainRecord& drain) {
  for (const std::string& id : records.open_drains()) {
    const proto::DrainRecord& other = *records.ledger.drains.find(id);
    if (id == drain.gang().id() || !other.moves_definitions()) continue;
    for (const std::string& host : records.hosts_in(other)) {
      if (records.covers(drain, host))
        return fmt::format("drain {} is to move the definitions of {}", id, host);
    }
  }
  return "";
}

}  // namespace

Task<SafetyEvidence> ask_libvirts(ClusterView& cluster, Names hosts) {
  SafetyEvidence evidence;
  evidence.survey = co_await survey_hosts(cluster, hosts);
  std::erase_if(hosts, [&](const std::string& host) { return !evidence.survey.of(host).listing; });
  if (!hosts.empty()) evidence.processes = co_await call_roll(cluster, hosts);
  for (const std::string& host : hosts) {
    if (!evidence.processes.running.contains(host) &&
        (cluster.racks.live(host) || cluster.records.may_run_domains(host)))
      evidence.unanswered.insert(host);
  }
  co_return evidence;
}

Task<SafetyEvidence> gather_evidence(ClusterView& cluster, std::vector<proto::DrainRecord> drains) {
  Names hosts;
  for (const auto& drain : drains) hosts.merge(cluster.records.hosts_in(drain));
  // Nova comes first, so that libvirt lists an instance whose task has just ended. But only a
  // host's list says that it is Nova's, so a host's first list is followed by a second round.
  SafetyEvidence evidence;
  for (int round = 0; round < 2; ++round) {
    const NovaTasks nova_tasks = co_await find_nova_tasks(cluster, hosts);
    evidence = co_await ask_libvirts(cluster, hosts);
    evidence.nova_tasks = nova_tasks;
    for (const auto& [host, answer] : evidence.survey.answers) {
      if (cluster.nova && answer.listing && !answer.listing->nova.host().empty())
        evidence.nova_tasks.try_emplace(host, "OpenStack to say what needs " + host);
    }
    if (evidence.nova_tasks.size() == nova_tasks.size()) break;
  }
  for (const auto& drain : drains)
    evidence.with_spare_copies.merge(hosts_with_spare_copies(cluster, drain, evidence.processes));
  evidence.logs = co_await list_open_logs(cluster, drains);
  for (const auto& drain : drains)
    co_await cluster.quorum.refresh_for(drain, evidence.survey.began);
  co_return evidence;
}

std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain,
                         const SafetyEvidence& evidence, const Names& stopping) {
  std::string reason = why_not_emptied(cluster.records, drain, stopping);
  if (reason.empty()) reason = why_rack_is_split(cluster.records, drain);
  if (reason.empty()) reason = why_a_domain_is_left(cluster, drain);
  if (const std::string what = awaited_of_nova(cluster, drain); reason.empty() && !what.empty())
    reason = "it waits for " + what;
  if (reason.empty()) reason = why_hosts_are_in_use(cluster, drain, evidence, stopping);
  if (const auto what = awaited_nova_task(cluster.records, drain, evidence);
      reason.empty() && !what.empty())
    reason = "it waits for " + what;
  if (reason.empty()) reason = why_definitions_matter(cluster.records, drain);
  if (reason.empty()) reason = why_logs_are_needed(cluster, drain, evidence.logs);
  return reason.empty() ? cluster.quorum.why_needed(drain, evidence.survey.began) : reason;
}

std::string awaited_nova_task(const Records& records, const proto::DrainRecord& drain,
                              const SafetyEvidence& evidence) {
  for (const auto& [host, task] : evidence.nova_tasks) {
    if (!task.empty() && records.covers(drain, host)) return task;
  }
  return "";
}

std::string why_silence_matters(const ClusterView& cluster, const std::string& host,
                                const SafetyEvidence& evidence) {
  const HostAnswer& answer = evidence.survey.of(host);
  const bool has_libvirt = cluster.records.may_run_domains(host);
  if ((!has_libvirt || answer.kind == HostAnswer::kOff) &&
      cluster.fencing.is_unseen_since_restart(host)) {
    return fmt::format(
        "{0} has not answered since the whole store restarted, so it may run guests that the store "
        "has forgotten; if it is off and nobody will switch it on, run `gangway host confirm-off "
        "{0} --stays-off`",
        host);
  }
  if (!has_libvirt) return "";
  // From here, a host that has booted behind a partition looks just like one that is off.
  if (answer.kind == HostAnswer::kOff && !cluster.fencing.stays_off(host)) {
    return fmt::format(
        "{0} was confirmed off, but may have booted out of reach and started domains; if it is off "
        "and nobody will switch it on, run `gangway host confirm-off {0} --stays-off`",
        host);
  }
  return why_unknown(host, answer);
}

std::string why_qemu_matters(const std::string& host, const SafetyEvidence& evidence,
                             size_t expected) {
  if (evidence.unanswered.contains(host)) return host + " has not said which processes it runs";
  const proto::LastWork::Running& system = value_at(evidence.processes.systems, host);
  if (system.qemus() <= expected) return "";
  return fmt::format("{} runs a QEMU{} that belongs to no domain which it lists", host,
                     expected > 0 ? "" : fmt::format(" ({})", excerpt(system.qemu())));
}

std::string why_hosts_are_in_use(const ClusterView& cluster, const proto::DrainRecord& drain,
                                 const SafetyEvidence& evidence, const Names& stopping) {
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (std::string why = why_silence_matters(cluster, host, evidence); !why.empty()) return why;
  }
  for (const Trouble& trouble : find_fenced(cluster)) {
    if (cluster.records.covers(drain, trouble.host))
      return fmt::format("{}: {}", trouble.domain.name(), trouble.text);
  }
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (std::string why = why_in_use(cluster, host, evidence, stopping); !why.empty()) return why;
    if (evidence.with_spare_copies.contains(host) && cluster.records.guests_of(host).empty()) {
      return fmt::format(
          "{0} has not said that it has ended its paused copies; if that host has lost power, run "
          "`gangway host confirm-off {0}`",
          host);
    }
  }
  return "";
}

std::string why_not_emptied(const Records& records, const proto::DrainRecord& drain,
                            const Names& stopping) {
  const ledger::Ledger& ledger = records.ledger;
  for (const auto& [host, dispute] : ledger.disputes.readable()) {
    if (!dispute.record.has_mark()) continue;  // it is only silent
    if (ledger::is_disputed(ledger) || has(drain.places(), host) ||
        has(drain.places(), dispute.record.rack())) {
      return fmt::format("{} does not trust the store; see `gangway status`", host);
    }
  }
  if (ledger::is_disputed(ledger)) return "the store may lack decisions; see `gangway status`";
  if (std::string why = why_former_hosts_are_awaited(records); !why.empty()) return why;
  if (ledger::is_staging(drain)) return "a staging moves no guest";
  if (drain.has_trial()) return "a trial empties no host";
  if (drain.places().empty()) return "it moves chosen guests, and empties no host";
  const Names hosts = records.hosts_in(drain);
  if (hosts.empty()) return "the ledger knows of no host there";
  for (const std::string& place : drain.places()) {
    if (records.hosts_in(place).empty() && !hosts.contains(place))
      return fmt::format("the ledger no longer knows {}", place);
  }
  const auto stays = [&](const std::string& guest) { return !stopping.contains(guest); };
  if (const auto guests = std::ranges::count_if(records.guests_in(drain), stays); guests > 0) {
    return fmt::format("{} {} there", guests, guests == 1 ? "guest is" : "guests are");
  }
  for (const std::string& host : hosts) {
    if (const Names& guests = ledger.guests_of(host); !guests.empty()) {
      return fmt::format("{} needs {}", *guests.begin(), host);
    }
    if (const std::string key = ledger.unreadable_record_about(host); !key.empty()) {
      return fmt::format("the store's record {} is unreadable, and may need {}", key, host);
    }
    if (const auto& guests = ledger.hosts.find(host)->unmanaged_guests(); !guests.empty()) {
      return fmt::format("{} runs {}, which the ledger does not manage", host, guests[0]);
    }
    for (const std::string& place : records.cordons_of(host)) {
      if (!ledger.places.unreadable().contains(place)) continue;
      return fmt::format("the store's record {} is unreadable, and may need {}",
                         ledger.places.key(place), host);
    }
    if (!records.cordoned(host)) {
      return fmt::format("{} has been uncordoned, and may be given a guest at any moment", host);
    }
  }
  return "";
}

}  // namespace gangway::control
