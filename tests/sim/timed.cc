#include "sim/timed.h"

#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/wire.h"
#include "sim/workload.h"

namespace gangway::sim {
namespace {

constexpr uint64_t kCap = 40'000'000;
constexpr double kLink = 3e6;  // bytes a second, of what a usual source sends
constexpr int kHosts = 6;      // in each rack
constexpr int kGuestsOnHost = 8;
constexpr Duration kPatience = 300s;

enum Scene { kEven, kSlowSource, kSlowDestination, kFullSource, kLargeGuest, kScenes };
constexpr std::array kSceneNames{"even", "slow-source", "slow-destination", "full-source",
                                 "large-guest"};

std::string host_of(std::string_view rack, int number) {
  return fmt::format("{}{}", rack, static_cast<char>('a' + number));
}

void carry_out(Order order) {
  const auto done = give_order(std::move(order));
  require(world().run_until([&] { return *done; }, kPatience), "no progress: an order");
}

void create_guests(Scene scene) {
  api::CreateVms request;
  const auto add = [&](int host, size_t pages) {
    const std::string name = fmt::format("g{}", request.vms_size());
    tenants()[name] = {.pages = pages, .between_writes = 300ms, .is_incompressible = true};
    api::NewVm& vm = *request.add_vms();
    vm.set_host(host_of("r1", host));
    vm.mutable_definition()->set_name(name);
    vm.mutable_definition()->set_memory_bytes(pages * kPageSize);
    vm.mutable_definition()->mutable_emulated();
  };
  for (int host = 0; host < kHosts; ++host) {
    const int guests = scene == kFullSource && host == 3 ? 4 * kGuestsOnHost : kGuestsOnHost;
    for (int guest = 0; guest < guests; ++guest) add(host, 200 + world().below(400));
  }
  if (scene == kLargeGuest) add(3, 8000);
  carry_out([request](control::Coordinator& coordinator) -> Task<> {
    co_await control::GuestApi(coordinator).create_vms(request, "sim");
  });
  await_emulated_calm();
}

Task<> drain(control::Coordinator& coordinator) {
  api::DrainRequest request;
  request.add_places("r1");
  request.set_max_pause_us(2'000'000);
  api::Drain drain = co_await control::DrainApi(coordinator).start_drain(request, "sim");
  api::WatchDrain watch;
  watch.set_id(drain.id());
  watch.set_wait_ms(100);
  while (drain.state() != proto::DrainRecord::FINISHED)
    drain = co_await control::DrainApi(coordinator).watch_drain(watch);
  require(drain.result() == proto::DrainRecord::DRAINED, "no progress: {}",
          drain.ShortDebugString());
}

}  // namespace

void run_timed_workload(uint64_t seed) {
  world().random.seed(seed);
  const auto scene = static_cast<Scene>(seed % kScenes);
  audit_the_ledger();
  enforce_cap(kCap);
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (int host = 0; host < kHosts; ++host) {
    add_machine(host_of("r1", host), "r1");
    world().machines.back().link_bytes_per_second = kLink;
    add_machine(host_of("r2", host), "r2");
  }
  for (Machine& machine : world().machines) start_daemon(machine, kCap);
  write_back_now_and_then();
  create_guests(scene);
  world().run_for(3s);
  if (scene == kSlowSource) machine_named("r1d").link_bytes_per_second = kLink / 3;
  if (scene == kSlowDestination) machine_named("r2d").computing_takes = 150ms;

  const Time began = now();
  carry_out(drain);
  spdlog::info("TIMED: {} {:.2f} s", kSceneNames[scene], to_seconds(now() - began));
}

}  // namespace gangway::sim
