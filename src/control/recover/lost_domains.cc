#include "control/recover/lost_domains.h"

#include <fmt/chrono.h>

#include "ledger/rules/domain_moves.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/rules/upgrade.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

// A write that is made if a survey finds no host against it. It fails if its record has changed.
struct Step {
  std::string uuid;
  std::string lost;  // a host that must be off, or empty
  std::function<Names(const Holders&)> hosts_against;
  etcd::Transaction transaction;
  std::optional<Event> event;
};

Step return_of(const ClusterView& cluster, const std::string& name,
               const proto::GuestRecord& guest) {
  const proto::MoveRecord& move = guest.uncommitted().move();
  Step step{guest.definition().libvirt().uuid(), guest.owner(),
            std::bind_front(hosts_against_return, guest)};
  cluster.records.stage(step.transaction, name, cluster.ledger.guests.revision(name),
                        ledger::return_shut_off(guest, "that host is off", unix_ms()));
  cluster.ledger.hosts.expect(step.transaction, step.lost,
                              cluster.ledger.hosts.revision(step.lost));
  const std::string text = fmt::format(
      "it went down with {0} in its move, and is shut off on {1} with its definition of {3:%F %T} "
      "UTC. Gangway cannot know whether that was changed on {0}. If it has a writable disk or was "
      "transient, `gangway vm settle {2} --on {1}` says what it needs. Then use `virsh start`",
      guest.owner(), move.source(), name, fmt::gmtime(move.opened_unix_ms() / 1000));
  step.event = {.kind = "returned", .subject = name, .drain = move.gang(), .text = text};
  return step;
}

std::vector<Step> possible_steps(const ClusterView& cluster) {
  const ledger::Ledger& ledger = cluster.ledger;
  std::vector<Step> steps;
  for (const std::string& name : cluster.records.uncommitted()) {
    const proto::GuestRecord& guest = *ledger.guests.find(name);
    // Its local disks are the destination's, and the source's copy may be older.
    if (guest.definition().libvirt().has_local_disks()) continue;
    if (guest.definition().has_libvirt() && cluster.fencing.is_known_off(guest.owner()))
      steps.push_back(return_of(cluster, name, guest));
  }
  for (const std::string& host : cluster.records.unsettled_hosts()) {
    for (const proto::MoveRecord* move : cluster.records.unsettled_on(host)) {
      const proto::Verdict& verdict = move->domain();
      if (verdict.keeper() != host || !cluster.racks.live(host) ||
          verdict.wait().cause() != proto::Verdict::Wait::SEARCH)
        continue;
      Step& step = steps.emplace_back(verdict.definition().libvirt().uuid());
      step.hosts_against = std::bind_front(hosts_against_start, std::cref(cluster), *move);
      const std::string key = ledger::move_name(move->id());
      ledger.moves.put(step.transaction, key, ledger.moves.revision(key), ledger::cleared(*move));
    }
  }
  return steps;
}

// Whether the keeper has been confirmed off since the move began. A host has one record of its
// power, about the last boot that was confirmed to have ended. That may be from long ago.
bool was_confirmed_off(const ClusterView& cluster, const proto::MoveRecord& move) {
  const ledger::Ledger& ledger = cluster.ledger;
  const std::string& host = move.domain().keeper();
  if (ledger.power.unreadable().contains(host)) return true;
  const proto::PowerRecord* power = ledger.power.find(host);
  return power != nullptr && (power->boot_id() == move.domain().wait().boot_id_of_move() ||
                              power->unix_ms() > move.opened_unix_ms());
}

// The right store may have other verdicts.
bool may_decide(const ClusterView& cluster) {
  return !ledger::is_on_probation(cluster.ledger) && !ledger::is_disputed(cluster.ledger);
}

}  // namespace

Names hosts_against_return(const proto::GuestRecord& guest, const Holders& holders) {
  return holders.without({guest.uncommitted().move().source(), guest.owner()}).all();
}

Names hosts_against_start(const ClusterView& cluster, const proto::MoveRecord& move,
                          const Holders& holders) {
  Holders others = holders.without({move.domain().keeper()});
  Names hosts = was_confirmed_off(cluster, move) ? others.all() : others.running;
  hosts.merge(fenced_keepers(cluster, others));
  hosts.erase(move.domain().keeper());
  // In an upgrade the domain was not moving, and every host that awaits its own upgrade is silent.
  if (!ledger::is_of_upgrade(move)) hosts.merge(others.silent);
  hosts.merge(others.just_left);
  hosts.merge(others.last_ran);
  // In the pause of another move, it runs on no host.
  const std::string moving = cluster.records.moving_as(move.domain().definition().libvirt().uuid());
  if (const proto::GuestRecord* guest = cluster.ledger.guests.find(moving))
    hosts.insert(guest->owner());
  return hosts;
}

Task<> recover_lost_domains(ClusterView& cluster) {
  std::vector<Step> steps = possible_steps(cluster);
  LastSeen seen(cluster);
  std::erase_if(steps, [&](const Step& step) {
    return !step.hosts_against(seen.holders_of(step.uuid)).empty();
  });
  if (steps.empty() || !may_decide(cluster)) co_return;
  const HostSurvey survey = co_await survey_fleet(cluster);
  for (Step& step : steps) {
    if (!may_decide(cluster) || !step.hosts_against(holders_of(step.uuid, survey)).empty())
      continue;
    if (!step.lost.empty() && survey.of(step.lost).kind != HostAnswer::kOff) continue;
    co_await try_await(cluster.term.write(std::move(step.transaction), step.event));
  }
}

}  // namespace gangway::control
