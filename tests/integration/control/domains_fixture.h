#pragma once

#include <gmock/gmock.h>

#include "control/coordinator/reconciler.h"
#include "control/requests/domain_api.h"
#include "fixture.h"

namespace gangway::control {

// kSource runs the domain web, and kDestination is the one host of r2 that has libvirt.
class DomainsTest : public CoordinatorTest {
 protected:
  inline static const std::string kSource = "r3-h02", kDestination = "r2-h02", kThird = "r1-h02";

  void test(const std::function<Task<>()>& body) {
    CoordinatorTest::test([&]() -> Task<> {
      for (const auto* host : {&kSource, &kDestination, &kThird})
        co_await racks_->add_libvirt(*host);
      co_await coordinator().catch_up();
      racks_->start_domain(kSource, "web", 1, kGuest);
      co_await eventually(
          [&] { return vm().host() == kSource && cluster().inventory.silent_hosts().empty(); });
      co_await body();
    });
  }

  ClusterView& cluster() { return coordinator().reconciler()->cluster; }
  api::Vm vm(const std::string& name = "web") {
    const api::VmList list = guest_api().list_vms();
    const auto found = std::ranges::find(list.vms(), name, &api::Vm::name);
    return found == list.vms().end() ? api::Vm() : *found;
  }
  Task<> look_at(std::string host) { return cluster().inventory.look_at(std::move(host)); }
  Task<> await_advice(std::string words) {
    co_await eventually([&] { return vm().last_error().find(words) != std::string::npos; });
  }
  Task<api::SettledVm> settle_on(const std::string& host, bool ignore_silent_hosts = false) {
    co_await racks_->listen_for_settle(host);
    co_await eventually(
        [&] { return !cluster().ledger.hosts.find(host)->address().ends_with(":1"); });
    api::SettleVm request;
    request.set_name("web");
    request.set_host(host);
    request.set_ignore_silent_hosts(ignore_silent_hosts);
    co_return co_await DomainApi(coordinator()).settle(request, "ada");
  }
  Task<api::Drain> start_until_committed() {
    racks_->hold_settling = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return !cluster().records.unsettled_hosts().empty(); });
    co_return started;
  }
  // Both ends have the domain shut off, and the file of a move of which the store has never heard.
  Task<> fence_both_ends() {
    proto::Inventory::Fence fence;
    fence.set_move(77);
    fence.set_guest("web");
    fence.set_uuid(SimulatedRacks::uuid(1));
    fence.set_source(kSource);
    fence.set_destination(kDestination);
    for (const auto* host : {&kSource, &kDestination}) {
      racks_->start_domain(*host, "web", 1, kGuest);
      racks_->libvirt(*host).domains[fence.uuid()].set_state(proto::Inventory::Domain::SHUT_OFF);
      racks_->libvirt(*host).fences = {fence};
      co_await look_at(*host);
    }
  }
};

}  // namespace gangway::control
