#include "sim/slow_hosts.h"

#include <spdlog/spdlog.h>

#include "sim/fakes/gauges.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

uint64_t period = 0;  // odd while there is a SlowHosts

Machine& any_host() {
  for (;;) {
    Machine& machine = world().machines[world().below(world().machines.size())];
    if (!machine.rack.empty()) return machine;
  }
}

proto::Slowness any_cause() { return static_cast<proto::Slowness>(1 + world().below(3)); }

void slow_down(Machine& host) {
  host.slowness = any_cause();
  spdlog::info("SLOW: {} has {}", host.name, proto::Slowness_Name(host.slowness));
  if (world().one_in(2)) return;
  world().after(world().between(0s, 8s), nullptr, [&host] { host.slowness = proto::NOT_SLOW; });
}

void claim_to_be_slow(Machine& host) {
  rack::Member* member = member_of(host.daemon);
  if (member == nullptr) return;
  spdlog::info("SLOW: {} says that it is", host.name);
  world().at(now(), host.daemon, [member] { member->set_slowness(any_cause()); });
  world().after(world().between(0s, world().one_in(2) ? 300ms : 4s), host.daemon,
                [member] { member->set_slowness(proto::NOT_SLOW); });
}

void now_and_then(uint64_t of_period) {
  if (period != of_period) return;
  for (const Machine& host : world().machines) {
    const rack::Member* member = member_of(host.daemon);
    if (member == nullptr || !member->is_slow(host.name)) continue;
    note(host.slowness == proto::NOT_SLOW ? "a host was taken for slow"
                                          : "a slow host was noticed");
  }
  world().one_in(4) ? slow_down(any_host()) : claim_to_be_slow(any_host());
  world().after(world().between(0s, 2s), nullptr, [=] { now_and_then(of_period); });
}

}  // namespace

SlowHosts::SlowHosts() {
  now_and_then(++period);
  // A leader passes a mark on after 10 ms, which is about as long as a pause.
  world().on_pause = [](const std::string& guest) {
    if (!world().one_in(3)) return;
    const auto record = the_store().all<proto::GuestRecord>("guests").at(guest);
    if (!record.has_move()) return;
    const std::string& rack = machine_named(record.move().destination()).rack;
    for (Machine& host : world().machines) {
      if (host.rack != rack || !world().one_in(2)) continue;
      world().after(world().between(0ms, 10ms), nullptr, [&host] { claim_to_be_slow(host); });
    }
  };
}

SlowHosts::~SlowHosts() {
  ++period;
  world().on_pause = [](const std::string&) {};
  for (Machine& machine : world().machines) machine.slowness = proto::NOT_SLOW;
}

}  // namespace gangway::sim
