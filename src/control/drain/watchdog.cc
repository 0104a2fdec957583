#include "control/drain/watchdog.h"

#include "control/drain/progress.h"
#include "control/drain/report.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

constexpr Duration kLookInterval = 250ms;
// Hosts are asked after this long without a sign of progress, and then as often. So a drain that is
// only slow has heard from them before it says that it is waiting.
constexpr Duration kAskInterval = StallClock::kReport / 2;
constexpr Duration kStoreInterval = 2s;  // of a stall; few terms are shorter

// The hosts that move this guest, save or copy its image, or restore it.
Names workers_of(const proto::GuestRecord& guest) {
  Names hosts;
  if (guest.has_move()) hosts.insert(guest.move().destination());
  if (guest.has_move() || guest.state() == proto::GuestRecord::RESTORING)
    hosts.insert(guest.owner());
  if (guest.has_uncommitted()) hosts.insert(guest.uncommitted().move().source());
  hosts.insert(guest.uncommitted().replicas().begin(), guest.uncommitted().replicas().end());
  hosts.insert(guest.image().wanted().begin(), guest.image().wanted().end());
  return hosts;
}

}  // namespace

// A new term always has the time to ask the hosts once.
Watchdog::Watchdog(DrainState& state) : state_(state) {
  const proto::StallRecord* stall = cluster_.records.stalls.find(state_.id());
  if (stall == nullptr || stall->commits() != count_moves(proto::MoveRecord::COMMITTED)) return;
  state_.stall.inherit(
      std::min<uint64_t>(stall->stalled_ms(), (StallClock::kLimit - kAskInterval) / 1ms) * 1ms);
}

void Watchdog::step() {
  if (state_.record.state() == proto::DrainRecord::PAUSED) state_.stall.restart(now());
  if (state_.record.state() != proto::DrainRecord::RUNNING) results_.restart(now());
  if (storing_.is_due() && state_.record.state() <= proto::DrainRecord::PAUSED) store_stall();
  if (state_.record.state() != proto::DrainRecord::RUNNING) return;
  if (now() >= next_look_) observe();
  if (!state_.stall.has_run_out() || !giving_up_.is_due() || state_.closing.is_running()) return;
  state_.start_task("giving up drain " + state_.id(),
                    giving_up_.run(kLookInterval, [this] { return give_up(); }));
}

void Watchdog::observe() {
  next_look_ = now() + kLookInterval;
  // Each count goes by itself, since one guest may come back just as another leaves.
  const auto left = count_things_left(), before = std::exchange(things_left_, left);
  const size_t handed_over = count_handed_over();
  if (handed_over > std::exchange(handed_over_, handed_over) || left.first < before.first ||
      left.second < before.second) {
    state_.stall.restart(now());
    results_.restart(now());
  }

  const uint64_t aborts = count_moves(proto::MoveRecord::ABORTED);
  if (aborts > std::exchange(aborts_, aborts)) state_.stall.note_abort();
  const Guests awaited = awaited_guests();
  state_.stall.tick(now(), moves_among(awaited));
  await_results(awaited);
  double sent = 0;
  for (const LeavingGuest* entry : state_.moving) sent += 1 - entry->share_left;
  if (sent > std::exchange(shares_sent_, sent)) state_.stall.note_work(now());

  if (state_.stall.stalled_for() < kAskInterval || now() < next_question_) return;
  next_question_ = now() + kAskInterval;
  state_.start_task("asking hosts for their progress",
                    [this, questions = questions_about(awaited)] {
                      return ask_for_work(cluster_, questions, state_.stall);
                    });
}

void Watchdog::await_results(const Guests& guests) {
  working_racks_.clear();
  uint64_t bytes = 0, cap = state_.record.cap_bits_per_second();
  for (const proto::GuestRecord* guest : guests) {
    const Names workers = workers_of(*guest);
    if (!workers.empty())
      bytes += guest->definition().memory_bytes() + ledger::local_bytes_of(guest->definition());
    for (const std::string& host : workers) working_racks_.insert(cluster_.records.rack_of(host));
  }
  for (const std::string& rack : working_racks_) cap = cluster_.records.cap_within(rack, cap);
  results_.tick(now(), bytes, cap);
}

bool Watchdog::is_overdue() const {
  return results_.is_overdue() && state_.stall.stalled_for() < LeaderCase::kPatienceWithOrders;
}

uint64_t Watchdog::count_moves(proto::MoveRecord::Outcome outcome) const {
  return std::ranges::count_if(cluster_.records.moves_of(state_.id()), [&](const auto& name) {
    return cluster_.ledger.moves.find(name)->outcome() == outcome;
  });
}

void Watchdog::store_stall() {
  const auto& stalls = cluster_.records.stalls;
  const Duration stalled = state_.stall.stalled_for();
  const uint64_t stored_ms = value_at(stalls.readable(), state_.id()).record.stalled_ms();
  if (std::cmp_equal(stalled / kStoreInterval, stored_ms / (kStoreInterval / 1ms))) return;
  proto::StallRecord stall;
  stall.set_stalled_ms(stalled / 1ms);
  stall.set_commits(count_moves(proto::MoveRecord::COMMITTED));
  etcd::Transaction transaction;
  stalls.renew(transaction, state_.id(), stall);
  const auto write = [this, transaction]() -> Task<> {
    co_await try_await(cluster_.term.write(transaction));  // a later step stores it again
  };
  state_.start_task("storing the stall of drain " + state_.id(),
                    storing_.run(kLookInterval, write));
}

StallClock::Moves Watchdog::moves_among(const Guests& guests) const {
  auto moves = StallClock::Moves::kNone;
  for (const proto::GuestRecord* guest : guests) {
    if (!guest->has_move()) continue;
    if (!value_at(state_.guests, guest->definition().name()).is_retry())
      return StallClock::Moves::kSome;
    moves = StallClock::Moves::kOnlyRetries;
  }
  return moves;
}

// A count falls with each handover, each commit, and each replica that has left. A domain that
// has been started here during the drain counts only once it has moved, since others may come and
// go for ever.
std::pair<size_t, size_t> Watchdog::count_things_left() const {
  const Names hosts = cluster_.records.hosts_in(state_.record);
  const auto counts = [&](const std::string& name) {
    const proto::GuestRecord* guest = cluster_.records.guest(name);
    return guest != nullptr &&
           (!value_at(state_.guests, name).is_latecomer || !hosts.contains(guest->owner()));
  };
  size_t leaving = 0, records = 0;
  for (const auto& [name, entry] : state_.guests)
    leaving += entry.stage != Stage::kGone && counts(name);
  for (const auto& host : hosts)
    records += std::ranges::count_if(cluster_.records.guests_of(host), counts);
  return {leaving, records};
}

// That takes in the domains that count_things_left() leaves out.
size_t Watchdog::count_handed_over() const {
  return std::ranges::count_if(cluster_.records.uncommitted(), [&](const std::string& name) {
    return state_.guests.contains(name) &&
           !cluster_.records.covers(state_.record, cluster_.ledger.guests.find(name)->owner());
  });
}

// Those that need one of the drain's hosts, and those that the drain's next moves may be queued
// behind: in one of its racks, or in the same group.
Watchdog::Guests Watchdog::awaited_guests() const {
  const Records& records = cluster_.records;
  Guests guests;
  for (const auto& host : records.sources_of(state_.record)) {
    for (const auto& name : cluster_.ledger.guests_of(host))
      guests.push_back(cluster_.ledger.guests.find(name));
  }
  std::set<std::string_view> groups;  // of the guests that are ready to move; "" for none
  for (const auto& [rack, source] : state_.sources) {
    for (const LeavingGuest* entry : source.queue) {
      if (cluster_.why_held_on_host(entry->name, entry->source).empty())
        groups.insert(entry->definition.group());
    }
  }
  if (groups.empty()) return guests;
  const auto is_ours = [&](const std::string& host) {
    return state_.uplinks_at_start.contains(records.rack_of(host));
  };
  for (const Names* names : {&records.moving(), &records.uncommitted()}) {
    for (const auto& name : *names) {
      const proto::GuestRecord* guest = cluster_.ledger.guests.find(name);
      const std::string& group = guest->definition().group();
      if (is_ours(guest->owner()) || is_ours(guest->move().destination()) ||
          (groups.contains(group) && !cluster_.may_move_more(group))) {
        guests.push_back(guest);
      }
    }
  }
  return guests;
}

// By rack. What its hosts do for other guests is no progress of this drain.
std::map<std::string, proto::AskLastWork> Watchdog::questions_about(const Guests& guests) const {
  const auto add = [](auto* list, const std::string& name) {
    if (!name.empty() && !has(*list, name)) *list->Add() = name;
  };
  std::map<std::string, proto::AskLastWork> questions;
  for (const proto::GuestRecord* guest : guests) {
    for (const std::string& host : workers_of(*guest)) {
      if (!cluster_.racks.live(host)) continue;
      proto::AskLastWork& question = questions[cluster_.records.rack_of(host)];
      add(question.mutable_hosts(), host);
      add(question.mutable_only()->mutable_guests(), guest->definition().name());
      for (const std::string& gang : {state_.id(), guest->move().gang(),
                                      guest->uncommitted().move().gang(), guest->image().gang()})
        add(question.mutable_only()->mutable_gangs(), gang);
    }
  }
  // A source may take minutes to get an instance's local disks ready, before its move has a record.
  for (const auto& [uuid, stored] : cluster_.ledger.nova.readable()) {
    const proto::NovaMigration& migration = stored.record;
    if (migration.drain() != state_.id() || !cluster_.racks.live(migration.source())) continue;
    proto::AskLastWork& question = questions[cluster_.records.rack_of(migration.source())];
    add(question.mutable_hosts(), migration.source());
    add(question.mutable_only()->mutable_guests(), migration.guest());
  }
  return questions;
}

// The question goes through the racks' leaders, whose connections are open and under the cap.
Task<> ask_for_work(ClusterView& cluster, std::map<std::string, proto::AskLastWork> questions,
                    StallClock& clock) {
  const auto take = [&](const std::string&, const proto::LastWork& reply) {
    if (reply.has_ms_ago()) clock.note_work(now() - reply.ms_ago() * 1ms);
  };
  co_await cluster.racks.ask_each<proto::LastWork>("", questions, kAskInterval, take);
}

// In this state the ledger opens no move, and the coordinator aborts those that are open.
Task<> Watchdog::give_up() {
  const auto& [stored, revision] = value_at(cluster_.ledger.drains.readable(), state_.id());
  if (revision == 0 || stored.state() != proto::DrainRecord::RUNNING) co_return;
  proto::DrainRecord record = stored;
  record.set_state(proto::DrainRecord::CLOSING);
  record.set_stalled_on(waiting_for(state_));
  etcd::Transaction transaction;
  cluster_.ledger.drains.put(transaction, state_.id(), revision, record);
  const Event event{
      .kind = "stalled",
      .subject = listed(subjects_of(record)),
      .drain = state_.id(),
      .text = fmt::format("{}, while it waited for {}", kStalled, record.stalled_on())};
  co_await cluster_.term.write(std::move(transaction), event);
}

}  // namespace gangway::control
