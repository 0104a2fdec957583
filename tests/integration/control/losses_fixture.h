#pragma once

#include "domains_fixture.h"

namespace gangway::control {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MATCHER_P3(IsLoss, guest, host, runs_on, "") {
  return arg.guest() == guest && arg.source() == host && arg.destination() == runs_on;
}

class LossesTest : public DomainsTest {
 protected:
  Task<api::Drain> start_without_moves() {
    racks_->set_slow(kSource);
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await stored(1);
    co_return started;
  }
  Task<> stored(int domains, std::string host = kSource) {
    co_await eventually([&] {
      const proto::Roster* roster = cluster().records.rosters.find(host);
      return roster != nullptr && roster->active_size() == domains;
    });
  }
  Task<> lose(std::string host) {
    co_await go_away(host);
    co_await confirm_off(host);
  }
  Task<> put(std::string key, const google::protobuf::Message& record) {
    co_await store_.put(std::move(key), record.SerializeAsString());
    co_await coordinator().catch_up();
  }
  // The host stays away, so the coordinator sees its new boot before any list of that boot.
  Task<> reboot_away(std::string host) {
    co_await racks_->reboot(host);
    racks_->set_away(host, true);
    co_await coordinator().catch_up();
  }
  void define_web(const std::string& host) {
    racks_->start_domain(host, "web", 1, kGuest);
    racks_->libvirt(host).domains.begin()->second.set_state(proto::Inventory::Domain::SHUT_OFF);
  }
  // Only the next coordinator sees those writes.
  Task<> depose_with(etcd::Transaction writes) {
    const auto term = control_->election.term();
    writes.writes[control_->ledger.elections.key(ledger::Ledger::kCoordinator)] = "";
    co_await store_.etcd().transact(writes, 60s);
    co_await eventually(
        [&] { return control_->election.term() != term && coordinator().leading(); });
  }
  Task<> depose_and_load() {
    co_await depose();
    co_await cluster().await_polled();
  }
  Task<api::Empty> forget(const std::string& name, uint64_t request_id = 0) {
    api::ForgetVms names;
    names.set_request_id(request_id);
    names.add_names(name);
    co_return co_await DomainApi(coordinator()).forget(names, "ada");
  }
  Task<uint32_t> counted_as(std::string state) {
    const api::Status status = co_await cluster_api().status();
    co_return status.guests().contains(state) ? status.guests().at(state) : 0;
  }
  // web has moved to kDestination, and the drain waits for db, whose host starts no move.
  Task<api::Drain> start_with_one_moved() {
    co_await racks_->add_libvirt(kOther);
    racks_->start_domain(kOther, "db", 2, kGuest);
    racks_->set_slow(kOther);
    co_await eventually([&] { return vm("db").host() == kOther; });
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] {
      return progress(started).moves().committed() == 1 &&
             cluster().records.unsettled_hosts().empty();
    });
    co_return started;
  }
  api::Drain progress(const api::Drain& drain) {
    return coordinator().reconciler()->progress(drain.id());
  }

  inline static const std::string kOther = "r3-h03";
};

}  // namespace gangway::control
