#include "control/nova/nova.h"
#include "agent/nova/claims.h"
#include "control/coordinator/reconciler.h"
#include "control/coordinator/record_gc.h"
#include "control/nova/hooks.h"
#include "fixture.h"
#include "ledger/rules/domains.h"
#include "proto/nova_scheduler.pb.h"
#include "support/mock_openstack.h"

namespace gangway::control {
namespace {

using proto::NovaClaim;
using testing::HasSubstr;

// A real coordinator, and a source's real claims. A mock stands for OpenStack and the driver.
class NovaTest : public CoordinatorTest {
 protected:
  inline static const std::string kSource = "r3-h02", kFirst = "r2-h02", kSecond = "r2-h03";
  inline static const std::string kUuid = SimulatedRacks::uuid(1);

  static std::string in_nova(const std::string& host) { return host + ".example.org"; }

  void test(int instances, const std::function<Task<>()>& body) {
    settings_.nova = mock_.settings(scratch_);
    mock_.on_migrate = std::bind_front(&NovaTest::migrate, this);
    for (const std::string& host : {kSource, kFirst, kSecond}) {
      mock_.services[in_nova(host)].is_up = true;
      mock_.vcpus[in_nova(host)] = 8;
    }
    CoordinatorTest::test([&]() -> Task<> {
      for (const std::string& host : {kSource, kFirst, kSecond}) co_await add_compute_host(host);
      for (int i = 1; i <= instances; ++i) start_instance(i);
      co_await coordinator().catch_up();
      for (const std::string& host : {kSource, kFirst, kSecond})
        co_await eventually([&] { return !cluster().inventory.listing(host).nova.host().empty(); });
      co_await eventually([&] { return std::cmp_equal(guests_in(kSource), instances); });
      co_await body();
      mock_.on_migrate = nullptr;
      is_driver_dead_ = true;
      co_await eventually([&] { return migrating_.use_count() == 1; });
    });
  }

  void start_instance(int i) {
    auto& domain =
        *racks_->start_domain(kSource, fmt::format("i{}", i), i, kGuest).mutable_libvirt();
    domain.set_manager(ledger::kNova);
    domain.add_needs(ledger::kDriverNeed);
    mock_.instances[domain.uuid()].server = {in_nova(kSource), "ACTIVE"};
  }

  Task<> add_compute_host(std::string host) {
    co_await racks_->add_libvirt(host);
    co_await racks_->listen_for_settle(host);
    racks_->libvirt(host).nova.set_host(in_nova(host));
    racks_->libvirt(host).nova.set_node(in_nova(host));
    net::Router& router = racks_->router_of(host);
    router.on<proto::ChangeNovaClaim>(
        net::Allow::kControl,
        [&claims = claims_](auto& change, auto&) { return claims.change(change); });
    router.on<proto::FinishNovaMigration>(
        net::Allow::kControl,
        [asked = to_finish_, host](auto& request, auto&) -> Task<proto::Done> {
          *asked = {request, host, asked->count + 1};
          co_return proto::Done();
        });
    router.on<proto::AskNovaScheduler>(
        net::Allow::kControl, [this](auto& request, auto&) -> Task<proto::NovaSchedulerAnswer> {
          if (++questions_, is_scheduler_down_) throw Error(Error::kUnknown, "no answer");
          proto::NovaSchedulerAnswer answer;
          answer.set_accepts_any(!std::ranges::all_of(
              request.hosts(), [&](auto& each) { return refusing_.contains(each); }));
          co_return answer;
        });
  }

  // What Nova and the source's driver do about one migration.
  Task<> migrate(std::string uuid) {
    const auto counted = migrating_;
    MockOpenStack::Instance& instance = mock_.instances[uuid];
    const std::string id = instance.migrations.back().uuid;
    const auto end = [&](const char* status) {
      instance.server.task.clear();
      instance.migrations.back().status = status;
    };
    if (std::exchange(fails_in_conductor_, false)) {
      instance.server.status = "ERROR";
      instance.migrations.back().is_scheduled = false;
      co_return end("error");
    }
    if (refusing_.contains(instance.destination)) co_return end("error");
    co_await eventually([&] { return !holds_preparation_; });
    EXPECT_TRUE(co_await claims_.bind(uuid, id, instance.destination));
    const size_t earlier = verdicts(uuid).size();
    co_await claims_.make_ready(uuid, id, "<here/>", "<there/>");
    auto state = NovaClaim::READY;
    while (state == NovaClaim::READY) {
      if (is_driver_dead_) co_return;
      if (const auto keepers = verdicts(uuid); keepers.size() > earlier)
        co_await claims_.note_outcome(uuid, keepers.count(kSource) < keepers.size());
      state = co_await claims_.wait(uuid, id, state, now() + 5ms);
    }
    co_await eventually([&] { return !holds_completion_ || is_driver_dead_; });
    if (is_driver_dead_) co_return;
    if (state == NovaClaim::MOVED) instance.server.host = instance.destination;
    end(state == NovaClaim::MOVED    ? "completed"
        : state == NovaClaim::STAYED ? "failed"
                                     : "cancelled");
    co_await claims_.end(uuid, id);
  }

  std::multiset<std::string> verdicts(const std::string& uuid = kUuid) {  // their keepers
    std::multiset<std::string> keepers;
    for (const auto& [name, move] : control_->ledger.moves.all()) {
      const proto::Verdict& verdict = move.record.domain();
      if (verdict.definition().libvirt().uuid() == uuid) keepers.insert(verdict.keeper());
    }
    return keepers;
  }
  Task<std::multiset<std::string>> plan() {  // each guest's destination, or why it has none
    co_await examine_nova(cluster());        // which asks OpenStack afresh
    const api::Plan plan = co_await drain_api().plan_drain(request("r3", "r2"));
    std::multiset<std::string> fates;
    for (const auto& move : plan.moves()) fates.insert(move.destination() + move.refused());
    co_return fates;
  }
  Task<proto::NovaKeeper> keeper() { return racks_->ledger_of(kSecond).nova_keeper(kUuid); }
  ClusterView& cluster() { return coordinator().reconciler()->cluster; }
  MockOpenStack::Instance& instance() { return mock_.instances[kUuid]; }

  Scratch scratch_;
  MockOpenStack& mock_ = StoreCluster::forever<MockOpenStack>();
  agent::NovaClaims& claims_ = StoreCluster::forever<agent::NovaClaims>(
      scratch_ / "", agent::NovaClaims::Host{[](auto&) { return false; }});
  struct Asked {
    proto::FinishNovaMigration request;  // the latest
    std::string host;
    int count = 0;
  };
  std::shared_ptr<Asked> to_finish_ = std::make_shared<Asked>();
  std::shared_ptr<int> migrating_ = std::make_shared<int>();
  Names refusing_;
  int questions_ = 0;  // to the scheduler
  bool is_scheduler_down_ = false, fails_in_conductor_ = false;
  bool holds_preparation_ = false, holds_completion_ = false, is_driver_dead_ = false;
};

TEST_F(NovaTest, IsSafeOnlyOnceNovaHasCompletedWhicheverCoordinatorAsked) {
  test(1, [&]() -> Task<> {
    holds_preparation_ = holds_completion_ = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return !instance().migrations.empty(); });
    co_await depose();
    EXPECT_EQ(racks_->max_moving(), 0);
    EXPECT_TRUE((co_await keeper()).is_migrating());
    holds_preparation_ = false;
    co_await eventually([&] { return racks_->libvirt(kSource).domains.empty(); });
    co_await depose();
    const proto::DrainRecord record = *control_->ledger.drains.find(started.id());
    const SafetyEvidence evidence = co_await gather_evidence(cluster(), {record});
    EXPECT_THAT(why_not_safe(cluster(), record, evidence), HasSubstr("it waits for i1"));
    EXPECT_EQ(in_nova((co_await keeper()).moved_to()), instance().destination);

    holds_completion_ = false;
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
    EXPECT_EQ(instance().migrations.size(), 1);
    EXPECT_EQ(instance().migrations[0].status, "completed");
    EXPECT_TRUE(mock_.services[in_nova(kSource)].is_disabled);
    EXPECT_TRUE(control_->ledger.nova.all().empty());
  });
}

TEST_F(NovaTest, ADrainWaitsForAnInstanceThatIsBeingBuiltAndMovesIt) {
  test(0, [&]() -> Task<> {
    instance().server = {"", "BUILD", "scheduling"};
    instance().destination = in_nova(kSource);
    const api::Drain started = co_await start(request("r3", "r2"));
    api::Drain seen;
    co_await eventually([&] {
      seen = coordinator().reconciler()->progress(started.id());
      return seen.state() == proto::DrainRecord::FINISHED ||
             seen.waiting_for().starts_with("Nova to finish");
    });
    EXPECT_THAT(seen.waiting_for(), HasSubstr(kUuid + " (scheduling), which needs " + kSource));
    start_instance(1);
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
    EXPECT_NE(instance().server.host, in_nova(kSource));
  });
}

TEST_F(NovaTest, IsNotSafeWhileNovaMayStartAnInstanceThere) {
  test(0, [&]() -> Task<> {
    const api::Drain drained = co_await drain("r3", "r2");
    const auto why_not = [&](nova::Server server) -> Task<std::string> {
      instance().server = std::move(server);
      co_return (co_await finish(drained)).not_safe_because();
    };
    const std::string here = in_nova(kSource), there = in_nova(kFirst);
    const std::vector<nova::Server> busy{{here, "BUILD"},
                                         {here, "SHUTOFF", "powering-on"},
                                         {there, "MIGRATING", "migrating"},
                                         {there, "RESIZE", "resize_prep"},
                                         {there, "REBUILD", "rebuilding"},
                                         {"", "SHELVED_OFFLOADED", "unshelving"}};
    const nova::Server stopped{here, "SHUTOFF"}, away{there, "ACTIVE"},
        reverting{there, "REVERT_RESIZE", "resize_reverting"}, resized{there, "VERIFY_RESIZE"};
    mock_.other_allocations = {{kUuid, here}, {"leaked", here}};
    for (const nova::Server& server : busy)
      EXPECT_THAT(co_await why_not(server), HasSubstr(kUuid)) << server.status;
    EXPECT_EQ(co_await why_not(stopped), "");
    EXPECT_EQ(co_await why_not(away), "");

    instance().migrations = {{1, "resize", here, "reverting"}};
    mock_.other_allocations = {{"resize", here}};
    EXPECT_THAT(co_await why_not(reverting), HasSubstr(kUuid));
    EXPECT_THAT(co_await why_not(resized), HasSubstr("resize is not confirmed"));
    mock_.token = mock_.password = "changed";
    EXPECT_THAT(co_await why_not(away), HasSubstr("OpenStack to say what needs " + kSource));
  });
}

TEST_F(NovaTest, IsNotSafeWhileItsCellIsDown) {
  test(0, [&]() -> Task<> {
    co_await drain("r3", "r2");
    instance().server = {in_nova(kFirst), "VERIFY_RESIZE"};
    instance().migrations = {{1, "resize", in_nova(kSource), "finished"}};
    mock_.other_allocations = {{"resize", in_nova(kSource)}};
    mock_.is_cell_down = true;
    const Names hosts{kSource};
    NovaTasks tasks = co_await find_nova_tasks(cluster(), hosts);
    EXPECT_THAT(tasks[kSource], HasSubstr("OpenStack to say what needs " + kSource));
  });
}

TEST_F(NovaTest, ACordonWaitsForACellThatIsDown) {
  test(0, [&]() -> Task<> {
    mock_.is_cell_down = true;
    co_await cordon("r3");
    co_await coordinator().catch_up();
    const NovaCordons& cordons = cluster().nova->cordons;
    co_await eventually([&] { return !cordons.lags_at(kSource) || !cordons.error().empty(); });
    EXPECT_TRUE(cordons.lags_at(kSource));
    mock_.is_cell_down = false;
    co_await eventually([&] { return !cluster().nova->cordons.lags_at(kSource); });
    EXPECT_TRUE(mock_.services[in_nova(kSource)].is_disabled);
  });
}

TEST_F(NovaTest, AsksOnceForEachAttemptEvenIfNovasAnswerIsLost) {
  test(1, [&]() -> Task<> {
    mock_.migrate_status = 504;
    // A real source refuses a second move for one migration. The simulated one does not ask.
    racks_->objection = [&](auto&) {
      const bool is_first = instance().migrations.size() == 1;
      return is_first ? std::optional(proto::MoveRecord::FAULT) : std::nullopt;
    };
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());
    EXPECT_EQ(instance().migrations.size(), 2);
    EXPECT_EQ(instance().migrations[0].status, "failed");
  });
}

TEST_F(NovaTest, TriesAnotherHostThanTheOneThatNovaRefuses) {
  test(1, [&]() -> Task<> {
    mock_.on_migrate = [&](const std::string& uuid) {
      if (refusing_.empty()) refusing_ = {instance().destination};
      return migrate(uuid);
    };
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());
    EXPECT_EQ(instance().migrations.size(), 2);
    EXPECT_EQ(verdicts().size(), 1);
  });
}

TEST(NovaRules, AFailedPreparationEndsOnlyWithItsRollback) {
  NovaFacts facts{.claim = NovaClaim::STAYED, .server = {{"source", "MIGRATING", "migrating"}}};
  facts.migration.emplace().status = "error";
  EXPECT_EQ(next_step({}, facts), NovaStep::kWait);
  facts.server->task.clear();
  EXPECT_EQ(next_step({}, facts), NovaStep::kRelease);
}

TEST(NovaRules, AMigrationEndsAlthoughNovaHasBroughtItsInstanceBack) {
  proto::NovaMigration record;
  record.set_nova_source("source");
  NovaFacts facts{.claim = NovaClaim::NONE, .server = {{"source", "ACTIVE"}}, .has_moved = true};
  facts.migration.emplace().status = "running";
  EXPECT_EQ(next_step(record, facts), NovaStep::kFinish);
  facts.migration->status = "completed";
  EXPECT_EQ(next_step(record, facts), NovaStep::kClose);
}

TEST_F(NovaTest, DoesNotAskAgainAfterAnAbortThroughNova) {
  test(1, [&]() -> Task<> {
    racks_->hold_orders = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return !racks_->held_orders.empty(); });
    co_await claims_.abort(kUuid, instance().migrations[0].uuid);
    const api::Drain ended = co_await finish(started);
    EXPECT_THAT(ended.DebugString(), HasSubstr("its migration was aborted through Nova"));
    EXPECT_EQ(instance().migrations.size(), 1);
    EXPECT_FALSE((co_await keeper()).is_migrating());
    racks_->hold_orders = false;
    EXPECT_TRUE((co_await drain("r3", "r2")).safe_to_switch_off());
  });
}

TEST_F(NovaTest, HasTheDestinationFinishOnceTheSourceIsKnownToBeOff) {
  test(1, [&]() -> Task<> {
    racks_->hold_moves = holds_completion_ = true;
    co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->moving() == 1; });
    EXPECT_TRUE((co_await keeper()).is_moving());
    racks_->hold_moves = false;
    co_await eventually([&] { return racks_->libvirt(kSource).domains.empty(); });
    co_await racks_->add_libvirt(kSource);  // its address no longer answers
    co_await go_away(kSource);
    EXPECT_EQ(to_finish_->request.uuid(), "");
    co_await confirm_off(kSource);
    co_await eventually([&] { return to_finish_->request.uuid() == kUuid; });
    EXPECT_TRUE(to_finish_->request.has_moved());
    EXPECT_EQ(to_finish_->request.migration(), instance().migrations[0].uuid);
    EXPECT_EQ(in_nova((co_await keeper()).moved_to()), instance().destination);

    const std::string destination = *verdicts().begin();
    co_await racks_->add_libvirt(destination);
    co_await go_away(destination);
    co_await confirm_off(destination);
    co_await depose();
    to_finish_->request.Clear();
    co_await eventually([&] { return to_finish_->request.has_moved(); });  // by a third host
    instance().server = {instance().destination, "ACTIVE"};
    instance().migrations[0].status = "completed";
    co_await eventually([&] { return control_->ledger.nova.all().empty(); });
  });
}

class NovaDeletionTest : public NovaTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsDeferred, NovaDeletionTest, testing::Bool());

// Nova tells no host of a deletion while it takes the instance's host for dead.
TEST_P(NovaDeletionTest, HasTheGuestEndedWhereItHasMoved) {
  test(1, [&]() -> Task<> {
    holds_completion_ = true;
    co_await start(request("r3", "r2"));
    co_await eventually([&] { return racks_->libvirt(kSource).domains.empty(); });
    instance().server = {in_nova(kSource), GetParam() ? "SOFT_DELETED" : "DELETED"};
    holds_completion_ = false;
    const auto is_closed = [&] { return control_->ledger.nova.all().empty(); };
    co_await eventually([&] { return to_finish_->count > 1 || is_closed(); });
    EXPECT_FALSE(is_closed());
    EXPECT_EQ(in_nova(to_finish_->host), instance().destination);
    EXPECT_TRUE(to_finish_->request.is_deleted());
    racks_->libvirt(*verdicts().begin()).domains.clear();
    co_await eventually(is_closed);
  });
}

TEST_F(NovaTest, AMoveThatTheStoreHasLostIsNotTakenForOneThatFailed) {
  test(1, [&]() -> Task<> {
    racks_->hold_orders = true;
    co_await start(request("r3", "r2"));
    co_await eventually([&] { return !racks_->held_orders.empty(); });
    racks_->start_domain(control_->ledger.nova.find(kUuid)->destination(), "i1", 1, kGuest);
    co_await racks_->add_libvirt(kSource);  // its address no longer answers
    co_await go_away(kSource);
    co_await confirm_off(kSource);
    co_await eventually([&] { return to_finish_->count > 0; });
    EXPECT_TRUE(to_finish_->request.has_moved());
    EXPECT_EQ(in_nova((co_await keeper()).moved_to()), instance().destination);
  });
}

TEST_F(NovaTest, AVerdictOutlastsItsDrainUntilNovaAgrees) {
  test(1, [&]() -> Task<> {
    holds_completion_ = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] {
      return racks_->libvirt(kSource).domains.empty() &&
             std::ranges::all_of(Names{kSource, kFirst, kSecond}, [&](const std::string& host) {
               return cluster().records.unsettled_on(host).empty();
             });
    });
    api::UpdateDrain cancellation;
    cancellation.set_id(started.id());
    cancellation.set_action(api::UpdateDrain::CANCEL);
    co_await drain_api().update_drain(cancellation, "ada");
    co_await finish(started);
    co_await cordon("r3", false);  // a drain is kept for as long as its cordon
    for (int i = 0; i < 20; ++i) co_await drain("r3-h01");
    co_await eventually([&] { return control_->ledger.drains.find(started.id()) == nullptr; });
    co_await gc_records(cluster());
    EXPECT_EQ(in_nova((co_await keeper()).moved_to()), instance().destination);

    holds_completion_ = false;
    co_await eventually([&] { return control_->ledger.nova.all().empty(); });
    co_await gc_records(cluster());
    co_await eventually([&] { return verdicts().empty(); });
  });
}

TEST_F(NovaTest, AnUncordonEnablesOnlyWhatItsCordonDisabled) {
  test(0, [&]() -> Task<> {
    nova::ComputeService &own = mock_.services[in_nova(kFirst)],
                         &other = mock_.services[in_nova(kSecond)];
    other = {.is_up = true, .is_disabled = true, .reason = "a bad DIMM"};
    EXPECT_FALSE((co_await keeper()).is_caller_cordoned());
    co_await cordon("r2");
    EXPECT_TRUE((co_await keeper()).is_caller_cordoned());
    co_await eventually([&] { return own.is_disabled; });
    co_await depose();
    co_await cordon("r2", false);
    co_await eventually([&] { return !own.is_disabled; });
    EXPECT_EQ(other.reason, "a bad DIMM");
  });
}

TEST_F(NovaTest, PlansKeepToPlacementAndServerGroups) {
  test(3, [&]() -> Task<> {
    using testing::UnorderedElementsAre;
    mock_.vcpus[in_nova(kFirst)] = 1;
    mock_.vcpus[in_nova(kSecond)] = 2;
    EXPECT_THAT(co_await plan(), UnorderedElementsAre(kFirst, kSecond, kSecond));
    mock_.vcpus[in_nova(kFirst)] = 0;
    EXPECT_THAT(
        co_await plan(),
        UnorderedElementsAre(kSecond, kSecond, HasSubstr("too little VCPU left in Placement")));

    mock_.vcpus[in_nova(kFirst)] = mock_.vcpus[in_nova(kSecond)] = 8;
    const std::vector all{kUuid, SimulatedRacks::uuid(2), SimulatedRacks::uuid(3)};
    mock_.groups = {{"empty", "affinity"}, {"db", "anti-affinity", 1, all}};
    EXPECT_THAT(co_await plan(),
                UnorderedElementsAre(kFirst, kSecond, HasSubstr("server group, db")));
    mock_.groups[1].policy = "affinity";
    EXPECT_THAT(co_await plan(), testing::Each(HasSubstr("leave the others' host")));

    mock_.groups.clear();
    for (auto& [host, service] : mock_.services) service.zone = host == in_nova(kFirst) ? "b" : "a";
    EXPECT_THAT(co_await plan(), UnorderedElementsAre(kSecond, kSecond, kSecond));
    mock_.services[in_nova(kSecond)].is_disabled = true;
    EXPECT_THAT(co_await plan(), UnorderedElementsAre(kFirst, kFirst, kFirst));
  });
}

TEST_F(NovaTest, PlansFollowSoftGroupsWhereThereIsRoom) {
  test(4, [&]() -> Task<> {
    const auto places = [&](const char* policy, int one, int other) -> Task<size_t> {
      mock_.groups = {{"db", policy, 1, {SimulatedRacks::uuid(one), SimulatedRacks::uuid(other)}}};
      co_await examine_nova(cluster());
      const api::Plan plan = co_await drain_api().plan_drain(request("r3", "r2"));
      Names hosts;
      for (const auto& move : plan.moves()) {
        EXPECT_EQ(move.refused(), "");
        if (has(mock_.groups[0].members, SimulatedRacks::uuid(move.guest()[1] - '0')))
          hosts.insert(move.destination());
      }
      co_return hosts.size();
    };
    for (const int other : {2, 3, 4}) {
      EXPECT_EQ(co_await places("soft-affinity", 1, other), 1);
      EXPECT_EQ(co_await places("soft-anti-affinity", 1, other), 2);
    }
    mock_.vcpus[in_nova(kFirst)] = 0;
    EXPECT_EQ(co_await places("soft-anti-affinity", 1, 2), 1);
  });
}

TEST_F(NovaTest, ADryRunPlansOnlyForHostsThatTheSchedulerAccepts) {
  test(2, [&]() -> Task<> {
    using testing::Each;
    refusing_ = {in_nova(kFirst)};
    EXPECT_THAT(co_await plan(), Each(kSecond));
    refusing_ = {in_nova(kFirst), in_nova(kSecond)};
    EXPECT_THAT(co_await plan(), Each(HasSubstr("is refused by Nova's scheduler")));
    EXPECT_TRUE(instance().migrations.empty());

    is_scheduler_down_ = true;
    const api::Plan unjudged = co_await drain_api().plan_drain(request("r3", "r2"));
    EXPECT_EQ(unjudged.unasked_instances(), 2);
    EXPECT_EQ(unjudged.moves(0).refused(), "");
  });
}

TEST_F(NovaTest, AnErrorOfNovasConductorIsUndoneAndTheInstanceMoves) {
  test(1, [&]() -> Task<> {
    fails_in_conductor_ = true;
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return to_finish_->count > 0; });
    EXPECT_FALSE(to_finish_->request.has_moved());
    instance().server.status = "ACTIVE";
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
    EXPECT_EQ(instance().migrations.size(), 2);
  });
}

TEST_F(NovaTest, AShareThatNovasConductorHasStrandedIsGivenBack) {
  test(1, [&]() -> Task<> {
    mock_.on_migrate = [&](const std::string& uuid) {
      if (instance().migrations.size() > 1) return migrate(uuid);
      instance().server.task.clear();
      instance().migrations[0] = {1, "failed", in_nova(kSource), "error", /*is_scheduled=*/false};
      mock_.other_allocations = {{"failed", in_nova(kSource)}};
      return sleep(0s);
    };
    const api::Drain started = co_await start(request("r3", "r2"));
    co_await eventually([&] { return to_finish_->count > 0 || instance().migrations.size() > 1; });
    EXPECT_EQ(to_finish_->request.migration(), "failed");
    EXPECT_EQ(instance().migrations.size(), 1);
    mock_.other_allocations.clear();
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
  });
}

TEST(NovaRules, AMigrationWhoseConductorHasDiedIsFinished) {
  NovaFacts facts{.claim = NovaClaim::OPEN, .server = {{"source", "MIGRATING", "migrating"}}};
  facts.migration = {.status = "accepted", .is_scheduled = false};
  EXPECT_EQ(next_step({}, facts), NovaStep::kWait);
  facts.is_conductor_overdue = true;
  EXPECT_EQ(next_step({}, facts), NovaStep::kFinish);
  facts.migration->is_scheduled = true;
  EXPECT_EQ(next_step({}, facts), NovaStep::kWait);
}

TEST_F(NovaTest, PlansKeepToTheTraitsOfAFlavor) {
  test(2, [&]() -> Task<> {
    using testing::Each;
    const auto demand = [&](const std::string& trait, const char* how) {
      for (auto& [uuid, each] : mock_.instances) each.extra_specs = {{"trait:" + trait, how}};
      cluster().nova->capacity.sources.clear();
    };
    mock_.traits[in_nova(kFirst)] = {"CUSTOM_FAST"};
    demand("CUSTOM_FAST", "required");
    EXPECT_THAT(co_await plan(), Each(kFirst));
    demand("CUSTOM_OF_SHARED_STORAGE", "required");
    EXPECT_THAT(co_await plan(), testing::UnorderedElementsAre(kFirst, kSecond));
    demand("CUSTOM_FAST", "forbidden");
    EXPECT_THAT(co_await plan(), Each(kSecond));
    mock_.traits[in_nova(kSecond)] = {"CUSTOM_FAST"};
    EXPECT_THAT(co_await plan(), Each(HasSubstr("the trait CUSTOM_FAST, which its flavor")));
  });
}

TEST_F(NovaTest, ARefusalCountsForAllHostsOfTheSameAggregatesAndTraits) {
  test(1, [&]() -> Task<> {
    co_await racks_->add_rack("r4", 12, 64 * kGuest);
    co_await coordinator().catch_up();
    const std::string fitting = "r4-h09";
    const Names added = cluster().records.hosts_in("r4");
    for (const std::string& host : added) {
      mock_.services[in_nova(host)].is_up = true;
      mock_.vcpus[in_nova(host)] = 8;
      if (host != fitting) refusing_.insert(in_nova(host));
      if (host < fitting) mock_.aggregates["others"].push_back(in_nova(host));
      if (host > fitting) mock_.traits[in_nova(host)] = {"CUSTOM_OLD"};
      co_await add_compute_host(host);
    }
    for (const std::string& host : added)
      co_await eventually([&] { return !cluster().inventory.listing(host).nova.host().empty(); });
    const api::Plan plan = co_await drain_api().plan_drain(request("r3", "r4"));
    EXPECT_EQ(plan.moves(0).destination(), fitting);
    EXPECT_LE(questions_, 5);  // two for each other kind
    const api::Drain ended = co_await drain("r3", "r4");
    EXPECT_TRUE(ended.safe_to_switch_off()) << ended.DebugString();
    EXPECT_LE(instance().migrations.size(), 3);
  });
}

TEST_F(NovaTest, TheDryRunAndTheDoctorNameWhatIsWrong) {
  test(1, [&]() -> Task<> {
    instance().server.status = "RESCUE";
    EXPECT_THAT(co_await plan(), testing::ElementsAre(HasSubstr("Nova has it as RESCUE")));
    for (const std::string& name : {kSource, kFirst}) {
      racks_->libvirt(kFirst).nova.set_host(in_nova(name));
      co_await eventually(
          [&] { return cluster().inventory.listing(kFirst).nova.host() == in_nova(name); });
      EXPECT_EQ((co_await plan()).contains("its host has another host's name in Nova"),
                name == kSource);
    }
    mock_.token = mock_.password = "changed";
    EXPECT_THAT((co_await examine_nova(cluster())).back().text(),
                HasSubstr("Keystone: it answers 401"));
    EXPECT_THAT(co_await plan(), testing::ElementsAre(HasSubstr("OpenStack cannot be asked")));
  });
}

}  // namespace
}  // namespace gangway::control
