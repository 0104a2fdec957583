#include "control/restore/accept_store.h"

#include "control/coordinator/reconciler.h"
#include "control/fleet/accepted_store.h"
#include "control/places/rack_steps.h"
#include "control/roll/roller.h"
#include "ledger/rules/staging.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

constexpr Duration kProbationWait = 20s;

using Concerns = std::function<bool(const std::string& host)>;

// One witness may itself have followed a wrong store, if others trust this one. But a wrong store
// begins an era of its own, so a host that has seen more of one of this store's eras is right.
bool is_after_loss(const ClusterView& cluster) {
  const ledger::Ledger& ledger = cluster.ledger;
  const Names witnesses = ledger::witnesses_of_loss(ledger);
  const auto is_right = [&](const std::string& host) {
    return ledger.lineage.has_era(ledger.disputes.find(host)->mark().era());
  };
  if (ledger::has_lost_decisions(ledger) || std::ranges::any_of(witnesses, is_right)) return true;
  const auto trusts_it = [&](const auto& host) {
    return cluster.racks.live(host.first) && cluster.ledger.disputes.find(host.first) == nullptr;
  };
  return !witnesses.empty() && std::ranges::none_of(cluster.ledger.hosts.readable(), trusts_it);
}

// They may have ended long ago, and their racks be in service again.
Task<> cancel_drains_and_stagings(ClusterView& cluster, std::string actor) {
  const auto& drains = cluster.ledger.drains;
  drains.require_readable_if([](const proto::DrainRecord& drain) {
    return drain.state() != proto::DrainRecord::FINISHED;
  });
  Names ids = cluster.records.open_drains();
  ids.merge(Names(cluster.records.open_stagings()));
  for (const std::string& id : ids) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) {
      auto [drain, revision] = value_at(drains.readable(), id);
      if (revision != 0 && drain.state() != proto::DrainRecord::FINISHED &&
          drain.state() != proto::DrainRecord::CANCELLING) {
        drain.set_state(proto::DrainRecord::CANCELLING);
        drains.put(transaction, id, revision, drain);
      }
      return Event{actor, ledger::is_staging(drain) ? "staging" : "drain",
                   listed(subjects_of(drain)), id,
                   "cancelled, since it may have ended in the store that was lost"};
    });
  }
}

Task<> cancel_rolls(Coordinator& coordinator, std::string actor) {
  Names ids;
  for (const auto& [id, roll] : coordinator.records().rolls.all()) {
    if (is_open(roll.record)) ids.insert(id);
  }
  for (const std::string& id : ids) {
    Roller roller(coordinator, id, actor);
    co_await roller.cancel();
  }
}

// An abort that the backup has was the lost store's too. It binds no host, since `gangway vm
// settle` may have overruled it. But it shows that a source which still has its paused copy has the
// guest.
void drop_verdict(const ledger::Ledger& ledger, etcd::Transaction& to, proto::MoveRecord move,
                  etcd::Revision revision) {
  const std::string name = ledger::move_name(move.id());
  proto::Verdict& verdict = *move.mutable_domain();
  if (revision >= ledger.former.revision(ledger::kRestoredAt) ||
      move.outcome() != proto::MoveRecord::ABORTED || verdict.has_award() || verdict.is_shut_off())
    return ledger.moves.erase(to, name, revision);
  verdict.clear_unsettled();
  verdict.clear_source_is_fenced();
  verdict.clear_wait();
  ledger.moves.put(to, name, revision, move);
  // For Nova it is no verdict either, since a later attempt may have moved the instance.
  const std::string& uuid = verdict.definition().libvirt().uuid();
  auto [migration, its_revision] = value_at(ledger.nova.readable(), uuid);
  migration.add_earlier_moves(move.id());
  if (its_revision != 0) ledger.nova.put(to, uuid, its_revision, migration);
}

// Drops the record of each domain's move that is not settled at both ends, and writes no outcome.
// The lost store may have decided it otherwise, or `gangway vm settle` may have overruled its
// verdict. An end that still has its move file stays fenced.
Task<> drop_moves_of_domains(ClusterView& cluster, Concerns concerns, std::string actor) {
  const ledger::Ledger& ledger = cluster.ledger;
  const auto event_for = [&](const std::string& guest) {
    return Event{actor, "accept-store", guest, "", "the outcome of its move is not known"};
  };
  Names names = cluster.records.moving();
  names.merge(Names(cluster.records.uncommitted()));
  for (const std::string& name : names) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) {
      const auto& [guest, revision] = value_at(ledger.guests.readable(), name);
      if (guest.definition().has_libvirt() &&
          std::ranges::any_of(ledger::hosts_named_by(guest), concerns))
        ledger.guests.erase(transaction, name, revision);
      return event_for(name);
    });
  }
  Names decided;
  for (const std::string& host : cluster.records.unsettled_hosts())
    decided.merge(Names(ledger.unsettled_moves_of(host)));
  for (const std::string& name : decided) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) {
      const auto& [move, revision] = value_at(ledger.moves.readable(), name);
      const auto& unsettled = move.domain().unsettled();
      if (!unsettled.empty() && (concerns(move.source()) || concerns(move.destination()) ||
                                 std::ranges::any_of(unsettled, concerns)))
        drop_verdict(ledger, transaction, move, revision);
      return event_for(move.guest());
    });
  }
}

// A guest that was down in the backup may have been started anywhere since. One that is lost later
// gets the same note from its host's PowerRecord.
Task<> note_backup_in_lost_guests(ClusterView& cluster, uint64_t later_hosts) {
  const auto& guests = cluster.ledger.guests;
  const auto is_lost = [&](const std::string& name) {
    const proto::GuestRecord* guest = guests.find(name);
    return guest != nullptr && guest->has_restart() &&
           guest->state() != proto::GuestRecord::RUNNING;
  };
  guests.require_readable_if([](const proto::GuestRecord& guest) { return guest.has_restart(); });
  Names lost;
  for (const auto& [name, stored] : guests.readable()) {
    if (is_lost(name)) lost.insert(name);
  }
  for (const std::string& name : lost) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      if (!is_lost(name)) return {};
      ledger::Effect noted{.guest = *guests.find(name)};
      noted.guest->mutable_restart()->mutable_from_backup()->set_hosts(later_hosts);
      cluster.records.stage(transaction, name, guests.revision(name), noted);
      return {};
    });
  }
}

// These may have disputed it too, and may run guests that it has elsewhere.
Task<> await_silent_hosts(ClusterView& cluster, uint64_t later_hosts) {
  const ledger::Ledger& ledger = cluster.ledger;
  Names silent;
  for (const auto& [host, stored] : ledger.hosts.all()) {
    if (!cluster.racks.live(host)) silent.insert(host);
  }
  for (const std::string& host : silent) {
    co_await cluster.fencing.note_backup(host, later_hosts);
    co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      if (ledger.disputes.revision(host) != 0) return {};
      proto::DisputeRecord awaited;
      awaited.set_rack(cluster.records.rack_of(host));
      awaited.set_was_silent(true);
      ledger.disputes.put(transaction, host, 0, awaited);
      return {};
    });
  }
}

}  // namespace

Task<api::AcceptedStore> accept_store(Coordinator& coordinator, api::AcceptStore request,
                                      std::string actor) {
  ledger::Ledger& ledger = coordinator.records().ledger;
  const auto reconciler = co_await coordinator.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const std::string id = store_name(ledger.lineage.latest().store());
  if (request.store_id() != id) {
    throw Error(Error::kConflict, "this is store {}, not {:.64}; see `gangway status`", id,
                request.store_id());
  }
  const auto is_clear = [&] {
    return ledger::has_lost_decisions(ledger) || !ledger::is_on_probation(ledger);
  };
  if (!co_await cluster.term.until(is_clear, kProbationWait))
    throw Error(Error::kUnknown,
                "the store has only just been found, and hosts may yet dispute it");

  api::AcceptedStore reply;
  const Names witnesses = ledger::witnesses_of_loss(ledger);
  const bool is_loss = is_after_loss(cluster);
  if (is_loss) {
    cluster.term.skip_lost_events();
    co_await cancel_rolls(coordinator, actor);  // first, since they start drains
    co_await cancel_drains_and_stagings(cluster, actor);
  }
  const Concerns concerns = [&](const std::string& host) {
    return is_loss || witnesses.contains(host);
  };
  co_await drop_moves_of_domains(cluster, concerns, actor);
  if (!is_loss && ledger::has_lost_decisions(ledger))
    throw Error(Error::kUnknown, "more hosts have just disputed the store; try again");
  for (const auto& [host, dispute] : ledger.disputes.readable()) {
    if (dispute.record.has_mark()) reply.add_hosts(host);
  }
  if (is_loss || !reply.hosts().empty()) {
    const uint64_t later_hosts = former_hosts(ledger);
    co_await note_backup_in_lost_guests(cluster, later_hosts);
    co_await await_silent_hosts(cluster, later_hosts);
  }
  co_await await_former_hosts(cluster);  // from here on, the store decides again
  if (request.no_hosts_missing()) {
    const Event event{actor, "former-hosts", "", "", "no host of the lost store is missing"};
    co_await stop_awaiting_former_hosts(cluster, event);
  }
  for (const std::string& host : reply.hosts()) {
    co_await cluster.term.change([&](etcd::Transaction& transaction) {
      auto [dispute, revision] = value_at(ledger.disputes.readable(), host);
      if (revision != 0 && !dispute.accepted()) {
        dispute.set_accepted(true);
        ledger.disputes.put(transaction, host, revision, dispute);
      }
      return Event{actor, "accept-store", host, "", "is to follow store " + id};
    });
  }
  co_return reply;
}

}  // namespace gangway::control
