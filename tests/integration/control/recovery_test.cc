#include "control/coordinator/reconciler.h"
#include "control/recover/restart_host.h"
#include "fixture.h"

namespace gangway::control {
namespace {

class RecoveryTest : public CoordinatorTest {
 protected:
  bool all_images_have_two_copies_without(const std::string& host) {
    const api::VmList list = guest_api().list_vms();
    return std::ranges::all_of(list.vms(), [&](const api::Vm& vm) {
      return vm.image_hosts_size() == 2 && !has(vm.image_hosts(), host);
    });
  }
};

TEST_F(RecoveryTest, AHostThatIsOnlyAwayKeepsItsGuests) {
  test([&]() -> Task<> {
    co_await go_away("r1-h02");
    co_await sleep(1s);
    EXPECT_EQ(guests_in("r1-h02"), 4);
    EXPECT_EQ(guest("r1-h02-g01").epoch(), 1);

    co_await confirm_off("r1-h02");
    co_await eventually([&] { return guests_in("r1-h01") + guests_in("r1-h03") == 12; });
    EXPECT_EQ(events("rebooted"), 4);
  });
}

TEST_F(RecoveryTest, MovesOutlastALeadersSilenceThatIsShorterThanTheFailureTimeout) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain begun = co_await start(request("r1"));
    co_await eventually([&] { return racks_->moving() > 0; });
    const auto& leaders = control_->ledger.leaders;
    proto::LeaderRecord leader = *leaders.find("r1");
    const std::string within_reach = leader.SerializeAsString();
    leader.set_address(store_.address(21999));  // where nobody listens
    co_await store_.put(leaders.key("r1"), leader.SerializeAsString());
    co_await sleep(RackLinks::kTimeout + 2s);  // the length of the silence
    co_await store_.put(leaders.key("r1"), within_reach);
    racks_->hold_moves = false;
    const api::Drain ended = co_await finish(begun);
    EXPECT_EQ(ended.moves().committed(), 12);
    EXPECT_EQ(ended.moves().aborted(), 0);
  });
}

TEST_F(RecoveryTest, AHostIsNotForgottenWithGuestsThatMayRunThereOrWaitForARestart) {
  test([&]() -> Task<> {
    for (const auto* rack : {"r1", "r2", "r3"}) co_await cordon(rack, true);
    api::ForgetHost forget;
    forget.set_host("r1-h02");
    co_await go_away("r1-h02");
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(forget, "ada")), Error::kConflict);

    co_await confirm_off("r1-h02");
    co_await eventually([&] { return guests_in("r1-h02") == 0; });
    EXPECT_EQ(co_await failure_of(cluster_api().forget_host(forget, "ada")), Error::kConflict);

    co_await cordon("r2", false);
    co_await eventually([&] { return guests_in("r2") == 4; });
    co_await cluster_api().forget_host(forget, "ada");
    EXPECT_EQ(control_->ledger.hosts.find("r1-h02"), nullptr);
  });
}

TEST_F(RecoveryTest, AFencingScriptMayRepeatItsConfirmation) {
  test([&]() -> Task<> {
    racks_->set_away("r2-h02", true);
    for (int repeat = 0; repeat < 2; ++repeat) co_await confirm_off("r2-h02");
    EXPECT_EQ(events("confirm-off"), 1);
  });
}

TEST_F(RecoveryTest, AConfirmationSaysNothingOfALaterBoot) {
  test([&]() -> Task<> {
    co_await racks_->reboot("r2-h02");
    co_await go_away("r2-h02");
    Fencing& fencing = coordinator().reconciler()->cluster.fencing;
    co_await fencing.confirm_off("r2-h02", "boot", "ada");
    EXPECT_FALSE(fencing.is_known_off("r2-h02"));
  });
}

// The record names only the last four hosts that have failed, and the guest's own rack comes first.
TEST_F(RecoveryTest, AStartIsTriedOnEveryHostBeforeAnyIsTriedAgain) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r4", 6, kHost);
    co_await coordinator().catch_up();
    api::CreateVms create;
    create.add_vms()->set_host("r4-h02");
    (*create.mutable_vms(0)->mutable_definition() = guest("r1-h01-g01").definition())
        .set_name("web");
    co_await guest_api().create_vms(create, "ada");
    racks_->fails_to_start = [&](const std::string& host) { return host.starts_with("r4"); };
    racks_->set_away("r4-h02", true);
    co_await confirm_off("r4-h02");
    co_await eventually([&] { return !guest("web").owner().starts_with("r4"); });
    EXPECT_EQ(guest("web").epoch(), 1 + 5 + 1);
  });
}

TEST_F(RecoveryTest, AConfirmationIsWithdrawnOnlyWhenTheHostItselfAnswers) {
  test([&]() -> Task<> {
    const auto reconciler = coordinator().reconciler();
    co_await go_away("r2-h02");
    co_await confirm_off("r2-h02");
    racks_->set_still_listed("r2-h02", true);
    co_await eventually([&] { return reconciler->cluster.racks.live("r2-h02"); });
    co_await sleep(1s);
    racks_->set_still_listed("r2-h02", false);
    co_await go_away("r2-h02");
    EXPECT_TRUE(reconciler->cluster.fencing.is_known_off("r2-h02"));

    racks_->set_away("r2-h02", false);
    co_await eventually([&] { return control_->ledger.power.find("r2-h02") == nullptr; });
  });
}

TEST_F(RecoveryTest, ALostGuestIsStoppedAtOnceAndOutlastsTheCoordinatorAndACordon) {
  test([&]() -> Task<> {
    for (const auto* rack : {"r1", "r2", "r3"}) co_await cordon(rack);
    co_await go_away("r1-h02");
    co_await confirm_off("r1-h02");
    co_await eventually([&] { return !guest("r1-h02-g01").last_error().empty(); });
    co_await eventually([&] { return guests_in("r1-h02") == 0; });
    EXPECT_EQ((co_await cluster_api().status()).guests().at("stopped"), 4);
    const Reconciler& reconciler = *coordinator().reconciler();
    EXPECT_EQ(choose_host(reconciler.cluster, guest("r1-h02-g01"), ledger::Start::kReboot,
                          {.has_waited = true}),
              "");

    co_await depose();
    co_await eventually(
        [&] { return coordinator().reconciler()->cluster.fencing.is_known_off("r1-h02"); });
    co_await cordon("r2", false);
    co_await eventually([&] { return guests_in("r2") == 4; });
  });
}

// Counted twice, it would make its host seem full, and send the next guest to another rack.
TEST_F(RecoveryTest, RoomIsNoLongerReservedOnceTheRecordTakesIt) {
  test([&]() -> Task<> {
    ClusterView& cluster = coordinator().reconciler()->cluster;
    auto& queue = StoreCluster::forever<WorkQueue>(cluster, [](auto&) { return std::nullopt; });
    for (const std::string name : {"r1-h01-g01", "r1-h01-g02", "r1-h01-g03", "r1-h01-g04"}) {
      const uint64_t free = cluster.free_memory("r2-h01");
      queue.write(
          name,
          ledger::recover(guest(name), *cluster.ledger.hosts.find("r2-h01"), random_id(),
                          ledger::Start::kReboot, unix_ms()),
          {}, cluster.reserve("r2-h01", guest(name).definition(), ClusterView::Purpose::kStart));
      while (guest(name).owner() != "r2-h01") co_await sleep(0s);
      queue.step();
      EXPECT_EQ(cluster.free_memory("r2-h01"), free - kGuest);
    }
  });
}

TEST_F(RecoveryTest, RoomStaysReservedWhileAnUnansweredWriteMayYetTakeIt) {
  test([&]() -> Task<> {
    const auto reconciler = coordinator().reconciler();
    ClusterView& cluster = reconciler->cluster;
    const std::string name = "r1-h01-g01";
    WorkQueue queue(cluster, [](const std::string&) { return std::nullopt; });
    store_.freeze(0);
    queue.write(name,
                ledger::recover(guest(name), *cluster.ledger.hosts.find("r2-h01"), random_id(),
                                ledger::Start::kReboot, unix_ms()),
                {},
                cluster.reserve("r2-h01", guest(name).definition(), ClusterView::Purpose::kStart));
    co_await sleep(etcd::Client::kTimeout + 500ms);
    EXPECT_TRUE(cluster.may_receive_guest("r2-h01") || cluster.term.over());
    store_.thaw(0);
    co_await eventually([&] { return !cluster.may_receive_guest("r2-h01"); });
    EXPECT_TRUE(guest(name).owner() == "r2-h01" || cluster.term.over());
  });
}

TEST_F(RecoveryTest, ANewBootIdIsEvidence) {
  test([&]() -> Task<> {
    co_await racks_->reboot("r1-h02");
    co_await eventually([&] { return events("rebooted") == 4 && guests_in("r1-h02") == 4; });
    EXPECT_EQ(guest("r1-h02-g01").epoch(), 2);
    EXPECT_EQ(guest("r1-h01-g01").epoch(), 1);
  });
}

TEST_F(RecoveryTest, RestoresFromImagesAndCopiesThemAgain) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    const size_t lost = guests_in("r2-h02");
    co_await go_away("r2-h02");
    co_await confirm_off("r2-h02");
    co_await eventually([&] { return guests_in("r2-h01") + guests_in("r2-h03") == 12; });
    EXPECT_EQ(events("restored"), lost);
    EXPECT_EQ(events("rebooted"), 0);
    co_await eventually([&] { return all_images_have_two_copies_without("r2-h02"); });
  });
}

TEST_F(RecoveryTest, ARestoreThatStaysInADrainedRackEntersNoCordonedPlace) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    const std::string name = "r1-h01-g01";
    const auto choose = [&] {
      const Reconciler& reconciler = *coordinator().reconciler();
      return choose_host(reconciler.cluster, guest(name), ledger::Start::kRestore,
                         {.failed = {guest(name).owner()}});
    };
    const auto rack_chosen = [&] { return choose().substr(0, 2); };
    const Names hosts{"r2-h01", "r2-h02", "r2-h03"};
    racks_->hold_moves = true;
    api::DrainRequest slow = request("r2");
    slow.set_cap_bits_per_second(4'000'000);
    co_await start(slow);
    co_await eventually([&] { return rack_chosen() == "r2"; });
    for (const auto& host : hosts) co_await cordon(host);
    co_await eventually([&] { return rack_chosen() == "r3"; });
  });
}

TEST_F(RecoveryTest, ACopyThatNeverEndsIsAskedOfAnotherHost) {
  test([&]() -> Task<> {
    co_await racks_->add_rack("r4", 1, kHost);
    co_await racks_->add_rack("r5", 4, kHost);
    co_await racks_->add_guests("r4", 1, 8 * kMiB);
    const auto guest = [&] { return control_->ledger.guests.find("r4-h01-g01"); };
    co_await eventually([&] { return guest() != nullptr; });
    co_await drain("r4", "r5");
    const auto& holders = guest()->image().hosts();
    const std::string mirror = holders[holders[0] == guest()->owner() ? 1 : 0];
    racks_->never_copy = {"r5-h01", "r5-h02", "r5-h03", "r5-h04"};
    co_await go_away(mirror);
    co_await eventually([&] { return !guest()->image().wanted().empty(); });
    racks_->never_copy = {guest()->image().wanted(0)};
    co_await eventually([&] { return !has(guest()->image().hosts(), mirror); });
    EXPECT_EQ(guest()->image().hosts_size(), 2);
  });
}

TEST_F(RecoveryTest, WaitsForAnImageRatherThanReboot) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    const size_t lost = guests_in("r2-h02");
    for (const auto* host : {"r2-h01", "r2-h02", "r2-h03"}) racks_->set_away(host, true);
    co_await confirm_off("r2-h02");
    co_await eventually([&] { return events("down") == lost; });
    EXPECT_EQ((co_await cluster_api().status()).images().unreachable(), 12);

    racks_->set_away("r2-h03", false);
    co_await eventually([&] { return events("restored") == lost; });
    EXPECT_EQ(events("rebooted"), 0);
    EXPECT_EQ(guests_in("r1"), 0);
  });
}

TEST_F(RecoveryTest, AnAdministratorCanGiveUpAnImageThatOnlySilentHostsHave) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    const std::string name = "r1-h01-g01";
    for (const auto* host : {"r2-h01", "r2-h02", "r2-h03"}) racks_->set_away(host, true);
    for (const auto* host : {"r2-h01", "r2-h02", "r2-h03"}) co_await confirm_off(host);
    co_await eventually([&] { return guest(name).state() == proto::GuestRecord::STOPPED; });
    api::VmNames names;
    names.add_names(name);
    co_await guest_api().reboot_vms(names, "ada");
    co_await eventually([&] { return guests_in("r3") == 1; });
    EXPECT_EQ(events("rebooted"), 1);
  });
}

TEST_F(RecoveryTest, AGuestLostDuringADrainIsRestartedOutsideIt) {
  test([&]() -> Task<> {
    co_await go_away("r1-h03");
    const api::Drain started = co_await start(request("r1"));
    co_await confirm_off("r1-h03");
    const api::Drain done = co_await finish(started);
    EXPECT_TRUE(done.safe_to_switch_off());
    EXPECT_EQ(done.moves().committed(), 8);
    EXPECT_EQ(done.moves().rebooted(), 4);
    EXPECT_EQ(drain_api().report(done.id()).restarts_size(), 4);
  });
}

TEST_F(RecoveryTest, OnceAHostWasOutTheCountOfResendsIsExactOnlyIfTheSourcesConfirmIt) {
  test([&]() -> Task<> {
    for (const int source : {1, 2, 3}) {
      racks_->hold_moves = true;
      const api::Drain started = co_await start(request(fmt::format("r1-h0{}", source), "r2"));
      co_await eventually([&] { return racks_->moving() > 0; });
      if (source == 3) {
        co_await racks_->reboot("r2-h01");
      } else {
        racks_->restart_daemon("r2-h01");
      }
      co_await coordinator().reconciler()->cluster.racks.refresh("r2");

      racks_->sources_confirm = source == 1;
      racks_->hold_moves = false;
      EXPECT_EQ(listed((co_await finish(started)).uncounted_racks()), source == 1 ? "" : "r2");
    }
  });
}

TEST_F(RecoveryTest, TheCountOfResendsAsksSourcesThatOnlyTheCoordinatorHasLost) {
  failure_timeout_ = 10s;
  test([&]() -> Task<> {
    racks_->hold_syncs = true;
    const api::Drain started = co_await start(request("r1-h01", "r2"));
    co_await eventually([&] { return guests_in("r2") == 4; });
    proto::LeaderRecord leader = *control_->ledger.leaders.find("r1");
    leader.set_address(store_.address(1));
    co_await store_.put(control_->ledger.leaders.key("r1"), leader.SerializeAsString());
    co_await eventually(
        [&] { return coordinator().reconciler()->cluster.racks.unreachable("r1-h01"); });
    racks_->restart_daemon("r2-h01");  // only a failure calls for a count
    co_await coordinator().reconciler()->cluster.racks.refresh("r2");
    racks_->hold_syncs = false;
    co_await finish(started);
    EXPECT_EQ(racks_->sources_in_tally(), 1);
  });
}

// A daemon that is killed loses the frames that it has acknowledged but not yet written.
TEST_F(RecoveryTest, TheCountOfResendsIsALowerBoundIfTwoDaemonsRestartedBetweenReports) {
  test([&]() -> Task<> {
    racks_->hold_moves = true;
    const api::Drain started = co_await start(request("r1-h01", "r2"));
    co_await eventually([&] { return racks_->moving() > 0; });
    for (const std::string host : {"r2-h01", "r2-h02"}) racks_->restart_daemon(host);
    racks_->objection = [broken = false](const proto::MoveOrder&) mutable {
      return std::exchange(broken, true) ? std::nullopt : std::optional(proto::MoveRecord::FAULT);
    };

    racks_->hold_moves = false;
    EXPECT_THAT((co_await finish(started)).uncounted_racks(), testing::ElementsAre("r2"));
  });
}

TEST_F(RecoveryTest, NoCopyIsMadeOnAHostThatWasDeclaredSafe) {
  test([&]() -> Task<> {
    co_await drain("r1", "r2");
    EXPECT_TRUE((co_await drain("r2-h03")).safe_to_switch_off());
    api::Cordon cordon;
    cordon.add_places("r2");
    cordon.set_cordoned(true);
    co_await cluster_api().cordon(cordon, "ada");
    co_await go_away("r2-h01");
    co_await sleep(2s);
    EXPECT_TRUE(control_->ledger.guests_of("r2-h03").empty());
    EXPECT_GT((co_await cluster_api().status()).images().under_replicated(), 0);
  });
}

TEST_F(RecoveryTest, ACopyThatHadToLeaveItsRackIsReportedAndBroughtBack) {
  test([&]() -> Task<> {
    co_await cordon("r2-h03");
    co_await drain("r1-h01", "r2");
    co_await drain("r1");
    co_await cordon("r3-h01");
    const auto& image_hosts = [&](const std::string& name) {
      const auto& hosts = guest(name).image().hosts();
      return Names(hosts.begin(), hosts.end());
    };
    std::string stays;
    for (const auto& name : control_->ledger.guests_of("r2-h01")) {
      if (guest(name).owner() == "r2-h01") stays = name;
    }
    const api::Drain done = co_await drain("r2-h02");
    EXPECT_TRUE(done.safe_to_switch_off());
    EXPECT_EQ(image_hosts(stays), Names({"r2-h01", "r3-h02"}));
    EXPECT_EQ(events("off_rack"), guests_in("r2"));
    EXPECT_EQ(done.pages_off_rack(), guests_in("r2") * kGuest / kPageSize);
    EXPECT_EQ((co_await cluster_api().status()).images().off_rack(), guests_in("r2"));

    co_await cordon("r2-h03", false);
    for (const Time end = now() + 1min; image_hosts(stays).contains("r3-h02") && now() < end;) {
      const api::Status status = co_await cluster_api().status();
      EXPECT_TRUE(status.images().off_rack() > 0 || !image_hosts(stays).contains("r3-h02"));
    }
    co_await eventually([&] { return image_hosts(stays) == Names({"r2-h01", "r2-h03"}); });
  });
}

TEST_F(RecoveryTest, ACoordinatorsOwnLateWriteCannotPutACopyOnASafeHost) {
  test([&]() -> Task<> {
    auto& ledger = StoreCluster::forever<ledger::Ledger>(store_.connect(0));
    const auto& records = StoreCluster::forever<Records>(ledger);
    ledger.cache.start();
    co_await drain("r1", "r2");
    const std::string name = "r1-h01-g01";
    co_await eventually(
        [&] { return ledger.cache.revision() >= control_->ledger.guests.revision(name); });
    etcd::Transaction late;
    records.stage(late, name, ledger.guests.revision(name),
                  ledger::place_image(guest(name), {guest(name).owner(), "r3-h01"}));
    EXPECT_TRUE((co_await drain("r3-h01")).safe_to_switch_off());
    EXPECT_FALSE((co_await ledger.etcd.transact(late, kTimeout)).succeeded);
  });
}

TEST_F(RecoveryTest, PruningSparesAGuestThatMayBeDownEvenIfItIsNamed) {
  test([&]() -> Task<> {
    co_await drain("r1");
    const std::string host = guest("r1-h01-g01").owner();
    co_await go_away(host);
    EXPECT_EQ((co_await prune_all()).images(), 12 - guests_in(host));
    api::PruneImages prune;
    prune.add_guests("r1-h01-g01");
    EXPECT_EQ(co_await failure_of(guest_api().prune_images(prune, "ada")), Error::kConflict);
    EXPECT_TRUE(guest("r1-h01-g01").has_image());
  });
}

TEST_F(RecoveryTest, APruneThatIsRefusedChangesNothing) {
  test([&]() -> Task<> {
    api::CreateVms create;
    for (int i = 0; i < 100; ++i) {
      api::NewVm& vm = *create.add_vms();
      vm.set_rack("r1");
      vm.mutable_definition()->set_name(fmt::format("a{}", i));
      vm.mutable_definition()->set_memory_bytes(kPageSize);
      vm.mutable_definition()->mutable_emulated();
    }
    co_await guest_api().create_vms(create, "ada");
    co_await drain("r1");
    // The last name is that of a guest on a host with few others.
    std::string last = "r1-h01-g01";
    for (const auto& [name, stored] : control_->ledger.guests.all()) {
      if (name.starts_with("r1") &&
          guests_in(stored.record.owner()) < guests_in(guest(last).owner()))
        last = name;
    }
    api::PruneImages prune;
    for (const auto& [name, stored] : control_->ledger.guests.all()) {
      if (name == last || (name.starts_with("a") && stored.record.owner() != guest(last).owner()))
        prune.add_guests(name);
    }
    EXPECT_GT(prune.guests_size(), 30);  // so it takes two transactions
    co_await go_away(guest(last).owner());
    EXPECT_EQ(co_await failure_of(guest_api().prune_images(prune, "ada")), Error::kConflict);
    EXPECT_TRUE(guest(prune.guests(0)).has_image());
  });
}

TEST_F(RecoveryTest, AnImageThatCanNeverBeRestoredIsErasedWhenItsDrainEnds) {
  test([&]() -> Task<> {
    racks_->with_writable_disk = {"r1-h01-g01"};
    co_await drain("r1");
    co_await eventually([&] { return !guest("r1-h01-g01").has_image(); });
    EXPECT_EQ((co_await prune_all()).images(), 11);
  });
}

TEST_F(RecoveryTest, CreatesDeletesAndPrunes) {
  test([&]() -> Task<> {
    api::CreateVms create;
    proto::GuestDefinition& definition = *create.add_vms()->mutable_definition();
    definition.set_name("new");
    definition.set_memory_bytes(kHost + kPageSize);
    definition.mutable_emulated();
    EXPECT_EQ(co_await failure_of(guest_api().create_vms(create, "ada")), Error::kNoRoom);
    definition.set_memory_bytes(kGuest);
    for (int repeat = 0; repeat < 2; ++repeat) {
      const api::VmList created = co_await guest_api().create_vms(create, "ada");
      EXPECT_EQ(created.vms(0).state(), "running");
      EXPECT_EQ(created.vms(0).epoch(), 1);
    }
    api::VmNames names;
    names.add_names("new");
    EXPECT_TRUE((co_await guest_api().delete_vms(names, "ada")).vms().empty());

    co_await drain("r1");
    api::PruneImages prune;
    prune.set_older_than_seconds(3600);
    EXPECT_EQ((co_await guest_api().prune_images(prune, "ada")).images(), 0);
    EXPECT_EQ((co_await prune_all()).images(), 12);
  });
}

}  // namespace
}  // namespace gangway::control
