// Cases in which one end of a move is away for a while, in the middle of its first round.
#include "sim/audit.h"
#include "sim/cases.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/fakes/cache_holder.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

using proto::MoveRecord;

constexpr size_t kPages = 800;  // over a second at the cap
constexpr Duration kLongestSilence = 30s;

std::string uuid_of(uint64_t number) {
  return fmt::format("00000000-0000-0000-0000-{:012}", number);
}

// Domains with the same `content` have the same memory. It does not compress.
void add_domain(uint64_t number, const std::string& host, uint64_t content, size_t pages) {
  Domain& domain = domains()[uuid_of(number)];
  domain.name = fmt::format("d{}", number);
  domain.pages = pages;
  domain.definition.autostart = true;
  libvirtd(machine_named(host)).define(uuid_of(number), domain.definition);
  Qemu& qemu = boot_domain(machine_named(host), uuid_of(number));
  std::ranges::generate(qemu.memory, std::mt19937_64(content));
  run_domain(qemu);
}

// Domain 1 is on r1a. Domain 2 is on r3a, and stays there unless r3 is drained.
void set_up(uint64_t seed, bool are_twins, size_t others_pages = kPages, int hosts_in_rack = 3) {
  world().random.seed(seed);
  add_libvirt_hosts(hosts_in_rack);
  add_domain(1, "r1a", 1, kPages);
  add_domain(2, "r3a", are_twins ? 1 : 2, others_pages);
  start_domain_cluster();
  world().run_for(world().between(5s, 15s));
}

size_t pages_arrived(uint64_t number) {
  size_t pages = 0;
  for (const Qemu& qemu : qemus()) {
    if (qemu.uuid != uuid_of(number) || !qemu.alive || !qemu.arriving) continue;
    for (size_t at = 0; at < qemu.memory.size(); at += kPageSize) pages += qemu.memory[at] != 0;
  }
  return pages;
}

struct OpenMove {
  uint64_t id;
  Machine& source;
  Machine& destination;

  MoveRecord::Outcome outcome() const {
    for (const auto& [name, move] : the_store().all<MoveRecord>("moves")) {
      if (move.id() == id) return move.outcome();
    }
    return MoveRecord::NEVER_OPENED;
  }
  bool is_aborted() const { return outcome() == MoveRecord::ABORTED; }
};

OpenMove open_move_of(uint64_t number) {
  const proto::GuestRecord record = *record_of_domain(uuid_of(number));
  return {record.move().id(), machine_named(record.owner()),
          machine_named(record.move().destination())};
}

// Returns once so many of domain 1's pages have arrived, and others are on their way.
OpenMove await_first_pages(size_t pages = 1) {
  for (const Time deadline = now() + 1min; pages_arrived(1) < pages; world().run_for(10ms))
    require(now() < deadline, "no progress: the move");
  return open_move_of(1);
}

void await_end(const std::shared_ptr<const api::Drain>& drain, Duration longest) {
  require(
      world().run_until([&] { return drain->state() == proto::DrainRecord::FINISHED; }, longest),
      "no progress: the drain");
  require(drain->safe_to_switch_off(), "the drain is not safe: {}", drain->ShortDebugString());
}

// It is frozen, or cut off, alone or with its rack.
void silence(Machine& host, Duration length, bool may_take_its_rack) {
  const uint64_t kind = world().below(may_take_its_rack ? 3 : 2);
  for (Machine& machine : world().machines) {
    if (&machine == &host || (kind == 2 && machine.rack == host.rack))
      inflict(machine, kind == 0 ? Fault::kStop : Fault::kPartition, length);
  }
}

}  // namespace

void outwait_a_silence(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  const Time began = now();
  const auto drain = drain_domains("r1", "r2");
  const OpenMove move = await_first_pages();
  const Duration length = world().one_in(2) ? kLongestSilence : world().between(2s, 30s);
  silence(world().one_in(2) ? move.source : move.destination, length, /*may_take_its_rack=*/true);
  const auto is_paused = [] { return !domains().at(uuid_of(1)).qemu->running; };
  require(!world().run_until(is_paused, length), "the guest was paused in a silence");
  await_end(drain, 30s);
  require(move.outcome() == MoveRecord::COMMITTED, "the move did not outwait {} of silence",
          format_duration(length));
  require(drain->resent() + drain->pages().lost_in_flight() == 0, "pages were lost in a silence");
  note("a move outwaited a silence");
  await_calm();
  audit_resends(*drain, began, /*undisturbed=*/true);
}

// Long paths give each step of the start time to be hit. A destination that is silent by itself
// before anything was sent is better left for another.
void outwait_a_silence_at_the_start(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  for (Machine& machine : world().machines) machine.slowness = proto::SLOW_LINK;
  const auto drain = drain_domains("r1", "r2");
  const auto is_open = [] {
    const auto record = record_of_domain(uuid_of(1));
    return record && record->has_move();
  };
  for (const Time deadline = now() + 1min; !is_open(); world().run_for(100us))
    require(now() < deadline, "no progress: the move");
  const OpenMove move = open_move_of(1);
  world().run_for(world().between(0ms, 250ms));
  const Duration length = world().between(3s, kLongestSilence);
  if (world().one_in(2)) {
    silence(move.source, length, /*may_take_its_rack=*/true);
  } else {
    for (Machine& machine : world().machines) {
      if (machine.rack == "r2") inflict(machine, Fault::kPartition, length);
    }
  }
  await_end(drain, 90s);
  require(move.outcome() == MoveRecord::COMMITTED, "a silence at its start has ended a move");
  note("a move outwaited a silence at its start");
  await_calm();
}

// The seeds take turns: a move that has taken long, a short one, and one whose pause may last a
// minute.
void outwait_a_silence_in_a_pause(uint64_t seed) {
  const size_t pages = seed % 3 == 0 ? 4 * kPages : kPages / 4;
  const Duration limit = seed % 3 == 2 ? 1min : 300ms;
  set_up(seed, /*are_twins=*/false, /*others_pages=*/pages);
  const auto drain = drain_domain_racks({"r3"}, "r2", limit);
  std::optional<OpenMove> move;
  world().on_handover = [&](const std::string&) {
    if (move || pages_arrived(2) < pages * 0.98) return;
    move.emplace(open_move_of(2));
    world().after(0s, nullptr, [&] {
      silence(move->destination, world().between(3s, kLongestSilence), /*may_take_its_rack=*/true);
    });
  };
  require(world().run_until([&] { return move.has_value(); }, 1min), "no progress: the pause");
  world().run_for(std::min<Duration>(limit, 2600ms));  // by then the silence has been noticed
  const auto is_paused = [] { return !domains().at(uuid_of(2)).qemu->running; };
  require(!is_paused() && !world().run_until(is_paused, 300ms), "a silence has lengthened a pause");
  if (limit < 1s) require(!world().run_until(is_paused, 2s), "the guest was paused in a silence");
  await_end(drain, 1min);
  world().on_handover = [](const std::string&) {};
  require(move->outcome() == MoveRecord::COMMITTED, "a silence in its pause has ended a move");
  note("a move outwaited a silence that began in its pause");
  await_calm();
}

// r1a says that its destination is silent, which nobody else finds. It might as well be lying.
void doubt_a_sources_word(uint64_t seed) {
  set_up(seed, /*are_twins=*/false, kPages, /*hosts_in_rack=*/1);
  const auto drain = drain_domains("r1", "r2");
  const OpenMove move = await_first_pages();
  move.source.lost_racks = {"r2"};
  world().run_for(4s);
  await_end(drain_domains("r3", "r2"), kLongestSilence / 2);
  if (move.outcome() == MoveRecord::NEVER_OPENED)
    note("a host that one source had lost got a guest");
  move.source.lost_racks.clear();
  await_end(drain, 1min);
  await_calm();
}

// The twin needs the very pages that the silent move has claimed.
void go_around_a_silence(uint64_t seed) {
  set_up(seed, /*are_twins=*/true);
  const auto drain = drain_domain_racks({"r1", "r3"}, "r2");
  const auto is_left = [](uint64_t number) {
    return domains().at(uuid_of(number)).qemu->machine->rack != "r2";
  };
  const auto have_begun = [] { return pages_arrived(1) > 0 && pages_arrived(2) > 0; };
  for (const Time deadline = now() + 1min; !have_begun() && is_left(1) && is_left(2);) {
    require(now() < deadline, "no progress: the moves");
    world().run_for(10ms);
  }
  if (!have_begun()) return;
  const Time began = now();
  const OpenMove move = await_first_pages();
  silence(move.source, kLongestSilence, /*may_take_its_rack=*/false);
  require(world().run_until([&] { return !is_left(2); }, kLongestSilence / 2),
          "a move waits for the pages of a silent one");
  await_end(drain, 1min);
  await_calm();
  audit_resends(*drain, began, /*undisturbed=*/false);
  if (move.outcome() == MoveRecord::COMMITTED && drain->resent() > 0)
    note("a move took over the claims of a silent one");
}

// Another rack fills the destination's uplink as the path mends, and has long had the room of the
// bytes that wait in the silent move's sockets.
void mend_a_moves_path_into_a_full_uplink(uint64_t seed) {
  set_up(seed, /*are_twins=*/false, /*others_pages=*/10 * kPages);
  const auto drain = drain_domains("r1", "r2");
  const OpenMove move = await_first_pages();
  const auto other = drain_domains("r3", "r2");
  // Its queue of grants grows first, since only short packets pass.
  move.source.link_is_crowded_until = now() + 1s;
  world().run_for(500ms);
  const Duration length = world().between(8s, 10s);
  for (Machine& machine : world().machines) {
    if (machine.rack == "r1") inflict(machine, Fault::kPartition, length);
  }
  world().run_for(length);
  const bool was_full = pages_arrived(2) > 4 * kPages;
  for (const auto& each : {drain, other}) await_end(each, 1min);
  require(move.outcome() == MoveRecord::COMMITTED, "a silence has ended a move");
  if (was_full) note("a move's path mended into a full uplink");
  await_calm();
}

// For a minute the source's cores are idle, but each of its steps is so slow that a pause is late.
void outwait_a_slow_source(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  Qemu& guest = *domains().at(uuid_of(1)).qemu;
  guest.dirty.emplace();
  const auto drain = drain_domains("r1", "r2");
  Machine& source = await_first_pages(kPages / 2).source;
  source.computing_takes = world().between(80ms, 120ms);
  int stops = 0;
  for (const Time until = now() + 1min; now() < until;) {
    if (guest.running) {
      const size_t page = world().below(8);
      ++guest.memory[page * kPageSize + 1];
      guest.dirty->insert(page);
    }
    const bool ran = guest.running;
    world().run_for(10ms);
    stops += ran && !guest.running;
  }
  source.computing_takes = {};
  await_end(drain, 30s);
  if (stops == 2) note("a domain saved its last stop until its source had recovered");
  await_calm();
}

void end_the_move_of_a_lost_host(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  const auto drain = drain_domains("r1", "r2");
  const OpenMove move = await_first_pages();
  constexpr std::array kFaults{Fault::kKill, Fault::kPowerLoss, Fault::kPartition, Fault::kStop};
  const Fault fault = kFaults[world().below(kFaults.size())];
  const bool is_known = fault == Fault::kKill || fault == Fault::kPowerLoss;  // which is confirmed
  inflict(world().one_in(2) ? move.source : move.destination, fault, 1min);
  const Duration allowed = is_known ? 8s : 45s;
  require(world().run_until([&] { return move.is_aborted(); }, allowed),
          "a move is still open {} after one of its hosts was lost", format_duration(allowed));
  note("the move of a lost host ended in time");
  world().run_until([&] { return drain->state() == proto::DrainRecord::FINISHED; }, 6min);
  world().run_until([] { return domain_faults().in_force == 0; }, 1h);
  await_calm();
}

// The source is back before its move has been given up, and libvirt starts the domain again.
void reboot_a_source(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  const auto drain = drain_domains("r1", "r2");
  Machine& source = await_first_pages().source;
  lose_power(source);
  world().run_for(world().between(100ms, 1s));
  switch_on(source);
  await_end(drain, 2min);
  require(drain->lost_size() == 1 && drain->lost(0).guest() == "d1",
          "the drain does not name a domain that went down in its move");
  note("a domain that went down in its move was named");
  await_calm();
}

// The destination's daemon is back before the next try. That try may go to any host of its rack.
void restart_a_destination(uint64_t seed) {
  set_up(seed, /*are_twins=*/false);
  const Time began = now();
  const auto drain = drain_domains("r1", "r2");
  const OpenMove move = await_first_pages(kPages / 2);
  const uint64_t pulled = pages_arrived(1);
  inflict(move.destination, Fault::kKill, world().between(10ms, 2s));
  inflict(move.source, Fault::kNoLibvirtd, 5s);
  const bool is_torn = world().one_in(4);
  if (is_torn) tear_held_caches(move.destination);
  await_end(drain, 1min);
  await_calm();
  audit_resends(*drain, began, /*undisturbed=*/false);
  require(!holds_a_cache(move.destination), "a page cache has outlasted its drain");
  if (is_torn) return note("a page cache was torn");
  // A frame may have been on its way from memory to the disk.
  require(drain->resent() < pulled / 4, "{} of {} pulled pages crossed again", drain->resent(),
          pulled);
  if (drain->resent() == 0) note("pulled pages outlasted their daemon");
}

}  // namespace gangway::sim
