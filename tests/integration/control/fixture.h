#pragma once

#include "control/requests/cluster_api.h"
#include "control/requests/drain_api.h"
#include "control/requests/guest_api.h"
#include "ledger/server/service.h"
#include "support/simulated_racks.h"
#include "support/store_cluster.h"

namespace gangway::control {

// A real coordinator and a real store, with simulated racks: r1 has three hosts with
// four guests each, and r2 and r3 have three empty hosts each.
class CoordinatorTest : public testing::Test {
 protected:
  static constexpr uint64_t kGuest = 16 * kMiB;
  static constexpr uint64_t kHost = 6 * kGuest;
  static constexpr uint64_t kDefaultCap = 10'000'000'000;
  static constexpr Duration kTimeout = 120s;  // only a failing test waits this long

  explicit CoordinatorTest(int store_members = 1) : store_(store_members) {}

  struct ControlHost {
    ControlHost(StoreCluster& store, int port, const Settings& settings,
                Duration failure_timeout = kTimeout)
        : network(store.credentials(0), store.address(port), failure_timeout),
          ledger(store.connect(0)),
          service(ledger, network.router()),
          election(ledger, {}),
          coordinator(network, ledger, election, settings) {
      network.listen();
      ledger.cache.start();
      spawn("coordinating", coordinator.run());
    }
    net::Network network;
    ledger::Ledger ledger;
    ledger::Service service;
    ledger::Election election;
    Coordinator coordinator;
    DrainApi drains{coordinator};
    GuestApi guests{coordinator};
    ClusterApi cluster{coordinator};
  };

  // Runs the body once every host is live.
  void test(const std::function<Task<>()>& body, const std::string& group = "") {
    run([&]() -> Task<> {
      co_await store_.healthy(store_.members().size());
      const std::string address = store_.address(21000);
      racks_ = &StoreCluster::forever<SimulatedRacks>(
          store_.authority(), store_.etcd(),
          SimulatedRacks::Settings{
              address.substr(0, address.find(':')), 22000, {address}, kTimeout});
      for (const auto* rack : {"r1", "r2", "r3"}) co_await racks_->add_rack(rack, 3, kHost);
      control_ = &StoreCluster::forever<ControlHost>(store_, 21000, settings_, failure_timeout_);
      // A store that is found with guests in it is on probation for a while.
      co_await eventually([&] { return control_->ledger.cache.revision() != 0; });
      co_await racks_->add_guests("r1", 4, kGuest, group);
      control_->election.start();
      co_await eventually([&] { return coordinator().leading() && racks_->cap("r3") > 0; });
      co_await body();
      EXPECT_EQ(racks_->unexpected_moves(), 0);
      racks_->objection = nullptr;
      racks_->complete_answer = nullptr;
      racks_->fails_to_start = nullptr;
    });
  }

  // Ends the term, and so has the same host elected afresh, knowing only what is in the ledger.
  Task<> depose() {
    const auto term = control_->election.term();
    co_await store_.put(control_->ledger.elections.key(ledger::Ledger::kCoordinator), "");
    co_await eventually(
        [&] { return control_->election.term() != term && coordinator().leading(); });
  }

  static Task<> eventually(std::function<bool()> condition) {
    for (const Time deadline = now() + kTimeout; !condition(); co_await sleep(5ms)) {
      if (now() > deadline) throw Error(Error::kFailed, "a condition never came true");
    }
  }

  template <typename T>
  static Task<std::optional<Error::Kind>> failure_of(Task<T> task) {
    try {
      co_await std::move(task);
    } catch (const Error& error) {
      co_return error.kind();
    }
    co_return std::nullopt;
  }

  static api::DrainRequest request(const std::string& place, const std::string& to = "") {
    api::DrainRequest request;
    request.add_places(place);
    if (!to.empty()) request.add_to(to);
    return request;
  }
  Task<api::Drain> start(api::DrainRequest request) {
    return drain_api().start_drain(std::move(request), "ada");
  }
  Task<api::Drain> finish(api::Drain drain) {
    co_await eventually([&] {
      return control_->ledger.drains.find(drain.id())->state() == proto::DrainRecord::FINISHED;
    });
    co_return (co_await drain_api().confirmed_report(drain.id())).drain();
  }
  Task<api::Drain> drain(const std::string& place, const std::string& to = "") {
    co_return co_await finish(co_await start(request(place, to)));
  }

  Task<api::CordonResult> cordon(const std::string& place, bool cordoned = true) {
    api::Cordon request;
    request.add_places(place);
    request.set_cordoned(cordoned);
    return cluster_api().cordon(request, "ada");
  }

  Task<> confirm_off(const std::string& host, bool stays_off = false) {
    api::ConfirmOff request;
    request.set_stays_off(stays_off);
    request.set_host(host);
    return cluster_api().confirm_off(request, "ada");
  }
  Task<> go_away(std::string host) {
    racks_->set_away(host, true);
    for (;; co_await sleep(20ms)) {
      const api::Status status = co_await cluster_api().status();
      if (!std::ranges::find(status.hosts(), host, &api::HostStatus::name)->live()) co_return;
    }
  }

  Task<api::Pruned> prune_all() {
    api::PruneImages request;
    request.set_all(true);
    return guest_api().prune_images(request, "ada");
  }

  Coordinator& coordinator() { return control_->coordinator; }
  DrainApi& drain_api() { return control_->drains; }
  GuestApi& guest_api() { return control_->guests; }
  ClusterApi& cluster_api() { return control_->cluster; }
  const proto::GuestRecord& guest(const std::string& name) {
    return *control_->ledger.guests.find(name);
  }
  size_t guests_in(const std::string& place) {
    const api::VmList list = guest_api().list_vms();
    return std::ranges::count_if(list.vms(), [&](const api::Vm& vm) {
      return vm.state() == "running" && (vm.rack() == place || vm.host() == place);
    });
  }
  size_t events(const std::string& kind) {
    const api::EventList list = cluster_api().list_events({});
    return std::ranges::count(list.events(), kind, &proto::EventRecord::kind);
  }

  Settings settings_{.default_cap = kDefaultCap, .rack = "outside"};
  Duration failure_timeout_ = kTimeout;  // the control host's
  StoreCluster store_;
  SimulatedRacks* racks_ = nullptr;
  ControlHost* control_ = nullptr;
};

}  // namespace gangway::control
