#include "ledger/server/service.h"
#include "ledger/server/guest_calls.h"

#include "ledger/client/client.h"
#include "ledger/rules/holds.h"
#include "ledger/rules/proofs.h"
#include "ledger/server/disputes.h"
#include "ledger/server/election.h"
#include "proto/roster.pb.h"
#include "support/store_cluster.h"

namespace gangway::ledger {
namespace {

using proto::ChangeGuest;
using proto::ElectLeader;
using proto::GuestRecord;
using proto::MoveRecord;

struct ControlHost {
  ControlHost(StoreCluster& cluster, int index)
      : network(cluster.credentials(index), cluster.address(21000 + index), 60s),
        ledger(cluster.connect(index)),
        service(ledger, network.router()) {
    network.listen();
  }
  net::Network network;
  Ledger ledger;
  Service service;
};

// Repeats a call until its outcome is known, as every real caller does.
template <typename Call>
auto settle(Call call) -> decltype(call()) {
  for (;;) {
    try {
      co_return co_await call();
    } catch (const Error& error) {
      if (error.kind() != Error::kUnknown) throw;
    }
  }
}

Task<proto::Leader> elect_leader(Client* client, ElectLeader::Action action, int64_t term) {
  ElectLeader request;
  request.set_action(action);
  request.set_term(term);
  return settle([=] { return client->elect_leader(request); });
}

class ServiceTest : public testing::Test {
 protected:
  static constexpr uint64_t kInstance = 100;

  // A guest runs on "source", and a drain is running. The replica of control host 2 never starts,
  // so it is as far behind as can be.
  Task<> prepare() {
    co_await cluster_.healthy(3);
    for (int i = 0; i < 3; ++i)
      control_.push_back(&StoreCluster::forever<ControlHost>(cluster_, i));
    for (int i = 0; i < 2; ++i) control_[i]->ledger.cache.start();
    source_ = co_await host("source", {0, 1});
    destination_ = co_await host("destination", {1, 0});
    proto::GuestDefinition definition;
    definition.set_name("g");
    Effect effect = create(definition, record_of("source"), kInstance);
    effect.guest->set_state(GuestRecord::RUNNING);
    etcd::Transaction transaction;
    ledger().stage(transaction, "g", 0, effect);
    ledger().drains.put(transaction, "d", 0, drain_record());
    co_await cluster_.etcd().transact(transaction, 60s);
  }

  static proto::DrainRecord drain_record() {
    proto::DrainRecord drain;
    drain.mutable_gang()->set_id("d");
    drain.add_places("r1");
    drain.set_order_key("key");
    return drain;
  }

  static proto::HostRecord record_of(const std::string& name, const std::string& boot = "boot") {
    proto::HostRecord record;
    record.set_name(name);
    record.set_rack("r1");
    record.set_boot_id(boot);
    return record;
  }

  Task<Client*> host(std::string name, std::vector<int> through) {
    auto& network = StoreCluster::forever<net::Network>(
        cluster_.credentials({name, net::Identity::Role::kHost, "r1"}), cluster_.address(22000),
        60s);
    std::vector<std::string> addresses;
    for (const int index : through) addresses.push_back(cluster_.address(21000 + index));
    Client& client = StoreCluster::forever<Client>(network, addresses);
    co_await settle([&] { return client.register_host(record_of(name)); });
    co_return &client;
  }

  static Task<GuestRecord> change(Client* client, ChangeGuest change) {
    change.set_guest("g");
    co_return (co_await settle([&] { return client->change(change); })).value();
  }
  static ChangeGuest open(uint64_t id, uint64_t instance = kInstance,
                          const std::string& to = "destination", Revision term = 0) {
    proto::MoveOrder order;
    order.set_id(id);
    order.set_gang("d");
    order.set_guest("g");
    order.set_source(to == "source" ? "destination" : "source");
    order.set_destination(to);
    order.set_term(term);
    sign_order(drain_record(), order);
    ChangeGuest change;
    change.mutable_open()->set_signature(order.signature());
    change.mutable_open()->set_term(term);
    change.mutable_open()->set_id(id);
    change.mutable_open()->set_instance(instance);
    change.mutable_open()->set_gang("d");
    change.mutable_open()->set_destination(to);
    return change;
  }
  static ChangeGuest hand_over(uint64_t id, const std::string& to = "destination") {
    ChangeGuest change;
    change.mutable_hand_over()->set_id(id);
    change.mutable_hand_over()->set_boot_id("boot");
    proto::Image& image = *change.mutable_hand_over()->mutable_image();
    image.set_gang("d");
    image.set_log(new_log_id("d", to));
    image.add_wanted(to);
    return change;
  }
  Task<> commit(uint64_t id, std::string to) {
    ChangeGuest report;
    report.mutable_checked()->set_id(id);
    co_await change(source_, report);
    report.mutable_synced()->set_id(id);
    report.mutable_synced()->set_boot_id("boot");
    report.mutable_synced()->add_hosts(to);
    co_await change(destination_, report);
  }
  static ChangeGuest abort(uint64_t id) {
    ChangeGuest change;
    change.mutable_abort()->set_id(id);
    return change;
  }
  template <typename T>
  static Task<Error::Kind> refusal(Task<T> call) {
    const auto make = [&]() -> Task<> { co_await std::move(call); };
    co_return (co_await try_await(make())).value().kind();
  }

  Ledger& ledger() { return control_[0]->ledger; }
  Task<> catch_up() {
    return settle([this] { return ledger().cache.catch_up(); });
  }

  StoreCluster cluster_{3};
  std::vector<ControlHost*> control_;
  Client* source_ = nullptr;
  Client* destination_ = nullptr;
};

TEST_F(ServiceTest, AnAcceptanceCoversEveryMarkOfTheLostEra) {
  run([&]() -> Task<> {
    co_await prepare();
    while (ledger().lineage.latest().store() == 0) co_await sleep(20ms);  // or the mark is none
    proto::DisputeRecord dispute;
    dispute.set_accepted(true);
    proto::StoreMark& mark = *dispute.mutable_mark() = ledger().lineage.latest();
    mark.set_era(mark.era() + 1);
    co_await cluster_.put(ledger().disputes.key("late"), dispute.SerializeAsString());
    const net::Identity late{"late", net::Identity::Role::kHost, "r1"};
    mark.set_revision(mark.revision() + 1);
    EXPECT_TRUE(co_await settle([&] { return check_mark(ledger(), late, mark, false); }));
    mark.set_era(mark.era() + 1);
    EXPECT_FALSE(co_await settle([&] { return check_mark(ledger(), late, mark, false); }));
  });
}

TEST_F(ServiceTest, ARestoredStoreAnswersNoHostAboutItsGuestsWhateverItsMark) {
  run([&]() -> Task<> {
    co_await prepare();
    for (int i = 0; i < 2; ++i)  // a store gives marks once it has a guest
      co_await settle([&] { return control_[i]->ledger.cache.catch_up(); });
    co_await change(source_, open(1));
    co_await cluster_.put(std::string(etcd::kRestoredKey), "");
    for (int i = 0; i < 2; ++i)
      co_await settle([&] { return control_[i]->ledger.cache.catch_up(); });
    ChangeGuest request = abort(1);
    request.set_guest("g");
    EXPECT_EQ(co_await refusal(source_->change(request)), Error::kUnknown);
    co_await catch_up();
    EXPECT_TRUE(ledger().guests.find("g")->has_move());
  });
}

TEST_F(ServiceTest, ProbationOutlastsTheRewritingOfEveryGuest) {
  run([&]() -> Task<> {
    co_await prepare();
    Ledger& late = control_[2]->ledger;
    late.cache.start();
    co_await late.cache.changed().until([&] { return late.cache.revision() > 0; });
    etcd::Transaction transaction;
    late.guests.overwrite(transaction, "g", *late.guests.find("g"));
    const Revision written = (co_await cluster_.etcd().transact(transaction, 60s)).revision;
    co_await late.cache.changed().until([&] { return late.cache.revision() >= written; });
    EXPECT_TRUE(is_on_probation(late) || now() >= late.lineage.opened_at() + kCheckInInterval);
  });
}

TEST_F(ServiceTest, AnotherMachineGetsTheNameOfAHostWithGuestsOnlyOnceThatIsProvenOff) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto register_as = [&](const std::string& boot, uint64_t machine) {
      proto::HostRecord record = record_of("source", boot);
      record.set_machine(machine);
      return try_await(settle([this, record] { return source_->register_host(record); }));
    };
    for (int i = 0; i < 2; ++i) co_await control_[i]->ledger.cache.catch_up();
    EXPECT_FALSE(co_await register_as("boot", 1));
    EXPECT_FALSE(co_await register_as("rebooted", 1));
    const auto refusal = co_await register_as("twin", 2);
    EXPECT_TRUE(refusal && refusal->kind() == Error::kDenied);
    proto::PowerRecord off;
    off.set_boot_id("rebooted");
    off.set_evidence("it is off");
    co_await cluster_.put(ledger().power.key("source"), off.SerializeAsString());
    for (int i = 0; i < 2; ++i) co_await control_[i]->ledger.cache.catch_up();
    EXPECT_FALSE(co_await register_as("twin", 2));
  });
}

TEST_F(ServiceTest, AnotherMachineDoesNotGetTheNameOfAHostWhoseDomainsAreAtRest) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto register_as = [&](std::string boot, uint64_t machine) -> Task<bool> {
      for (int i = 0; i < 2; ++i) co_await control_[i]->ledger.cache.catch_up();
      proto::HostRecord record = record_of("destination", boot);
      record.set_machine(machine);
      const auto refusal = co_await try_await(
          settle([this, record] { return destination_->register_host(record); }));
      EXPECT_TRUE(!refusal || refusal->kind() == Error::kDenied);
      co_return !refusal;
    };
    EXPECT_TRUE(co_await register_as("boot", 1));
    proto::Roster roster;
    roster.add_active()->set_guest("db");
    co_await cluster_.put("/gangway/rosters/destination", roster.SerializeAsString());
    EXPECT_FALSE(co_await register_as("twin", 2));
    EXPECT_TRUE(co_await register_as("rebooted", 1));
    co_await cluster_.put("/gangway/rosters/destination", "");  // it has been drained
    proto::MoveRecord arrival;
    arrival.set_gang(open(1).open().gang());
    arrival.mutable_domain()->set_keeper("destination");
    co_await cluster_.put(ledger().moves.key(move_name(1)), arrival.SerializeAsString());
    EXPECT_FALSE(co_await register_as("twin", 2));
    arrival.set_gang("a drain that has gone");
    co_await cluster_.put(ledger().moves.key(move_name(1)), arrival.SerializeAsString());
    EXPECT_TRUE(co_await register_as("reinstalled", 2));
  });
}

TEST_F(ServiceTest, AfterARestoreOnlyTheMachineThatTheLostStoreKnewGetsAHostsName) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto register_as = [&](uint64_t machine, std::string address) -> Task<bool> {
      for (int i = 0; i < 2; ++i) co_await control_[i]->ledger.cache.catch_up();
      proto::HostRecord record = record_of("destination", fmt::format("boot of {}", machine));
      record.set_machine(machine);
      record.set_has_libvirt(true);
      record.set_address(address);
      const auto refusal = co_await try_await(
          settle([this, record] { return destination_->register_host(record); }));
      EXPECT_TRUE(!refusal || refusal->kind() == Error::kDenied);
      co_return !refusal;
    };
    const std::string here = "127.0.0.1:1", elsewhere = "127.0.0.1:2";
    EXPECT_TRUE(co_await register_as(1, here));
    co_await cluster_.put(ledger().former.key(kAcceptedAt), "");
    EXPECT_FALSE(co_await register_as(2, here));  // the old one may have been given domains

    proto::Roster roster;
    roster.add_active()->set_guest("db");
    co_await cluster_.put("/gangway/rosters/destination", roster.SerializeAsString());
    proto::DisputeRecord dispute;
    dispute.mutable_mark()->set_store(1);
    dispute.set_accepted(true);
    co_await cluster_.put(ledger().disputes.key("destination"), dispute.SerializeAsString());
    EXPECT_FALSE(co_await register_as(2, elsewhere));
    EXPECT_TRUE(co_await register_as(2, here));
  });
}

TEST_F(ServiceTest, BothEndsOfARaceBetweenHandoverAndAbortLearnTheSameOutcome) {
  run([&]() -> Task<> {
    co_await prepare();
    uint64_t instance = kInstance;
    std::string to = "destination";
    std::string from = "source";
    for (uint64_t id = 1; id <= 40; ++id) {
      EXPECT_EQ((co_await change(source_, open(id, instance, to))).move().id(), id);
      GuestRecord at_source;
      GuestRecord at_destination;
      TaskGroup race;
      race.start([&]() -> Task<> { at_source = co_await change(source_, abort(id)); });
      race.start(
          [&]() -> Task<> { at_destination = co_await change(destination_, hand_over(id, to)); });
      co_await race.join();
      for (GuestRecord* record : {&at_source, &at_destination}) {
        record->clear_image();  // each is shown only the images that it keeps
        record->mutable_uncommitted()->clear_previous_image();
      }
      EXPECT_EQ(at_source.SerializeAsString(), at_destination.SerializeAsString());
      const bool committed = at_source.instance() == id;
      co_await commit(id, to);
      co_await catch_up();
      EXPECT_EQ(ledger().moves.find(move_name(id))->outcome(),
                committed ? MoveRecord::COMMITTED : MoveRecord::ABORTED);
      if (committed) instance = id, std::swap(source_, destination_), std::swap(from, to);
    }
  });
}

TEST_F(ServiceTest, AnotherControlHostsStartIsNotTakenForAnotherStore) {
  run([&]() -> Task<> {
    co_await prepare();
    co_await catch_up();
    const uint64_t era = ledger().lineage.own_era();
    auto& newcomer = StoreCluster::forever<Lineage>(cluster_.etcd());
    co_await settle([&] { return newcomer.open(); });
    co_await settle([&] { return ledger().cache.reach(newcomer.latest().revision()); });
    EXPECT_EQ(ledger().lineage.own_era(), era);
    EXPECT_TRUE(ledger().lineage.has_seen(newcomer.latest()));
  });
}

TEST_F(ServiceTest, OnlyTheLogsOfADrainThatIsKnownToHaveFinishedMayGo) {
  run([&]() -> Task<> {
    co_await prepare();
    proto::DrainRecord finished;
    finished.set_state(proto::DrainRecord::FINISHED);
    etcd::Transaction transaction;
    ledger().drains.put(transaction, "finished", 0, finished);
    ledger().retired.put(transaction, "retired", 0, {});
    co_await cluster_.etcd().transact(transaction, 60s);
    source_->stored_gangs = [] { return std::set<std::string>{"finished", "retired", "unknown"}; };
    const proto::HostAssignments assignments =
        co_await settle([&] { return source_->assignments(); });
    EXPECT_EQ(fmt::format("{}", fmt::join(assignments.open_gangs(), " ")), "d unknown");
  });
}

TEST_F(ServiceTest, AControlHostThatIsBehindStillAnswersRightly) {
  run([&]() -> Task<> {
    co_await prepare();
    Client* source = co_await host("source", {2});
    Client* destination = co_await host("destination", {2});
    co_await change(source, abort(1));
    EXPECT_FALSE((co_await change(source, open(1))).has_move());
    EXPECT_TRUE((co_await change(source, open(2))).has_move());
    EXPECT_EQ((co_await change(destination, hand_over(2))).owner(), "destination");
    EXPECT_EQ((co_await change(source, abort(2))).owner(), "destination");
  });
}

TEST_F(ServiceTest, AControlHostThatIsBehindStillHeedsTermsAndCordons) {
  run([&]() -> Task<> {
    co_await prepare();
    Client* source = co_await host("source", {2});
    Client* destination = co_await host("destination", {2});
    proto::PlaceRecord cordon;
    cordon.set_cordoned(true);
    etcd::Transaction transaction;
    ledger().places.put(transaction, "mirror", 0, cordon);
    ledger().elections.put(transaction, Ledger::kCoordinator, 0, {});
    co_await cluster_.etcd().transact(transaction, 60s);
    co_await catch_up();
    const Revision term = ledger().elections.revision(Ledger::kCoordinator);

    EXPECT_FALSE((co_await change(source, open(1, kInstance, "destination", term - 1))).has_move());
    EXPECT_TRUE((co_await change(source, open(1, kInstance, "destination", term))).has_move());
    ChangeGuest mirrored = hand_over(1);
    mirrored.mutable_hand_over()->mutable_image()->add_wanted("mirror");
    const GuestRecord record = co_await change(destination, mirrored);
    EXPECT_EQ(record.owner(), "source");
    EXPECT_FALSE(record.has_move());

    ElectLeader take;
    take.set_action(ElectLeader::TAKE);
    EXPECT_EQ((co_await settle([&] { return source->elect_leader(take); })).coordinator_term(),
              term);
  });
}

TEST_F(ServiceTest, AHandoverHeedsTheCordonOfAnotherSpellingOfItsRack) {
  run([&]() -> Task<> {
    co_await prepare();
    etcd::Transaction transaction;
    ledger().places.put(transaction, "Rack-01", 0,
                        apply_or_throw("", {}, place_event::Take{{"ada"}}, {}));
    co_await cluster_.etcd().transact(transaction, 60s);
    co_await control_[1]->ledger.cache.catch_up();
    co_await change(source_, open(1));
    EXPECT_EQ((co_await change(destination_, hand_over(1))).owner(), "source");
  });
}

TEST_F(ServiceTest, AHostThatRegistersInAnotherRackTakesItsCordonAlong) {
  run([&]() -> Task<> {
    co_await prepare();
    etcd::Transaction transaction;
    const std::map<std::string, std::string> racks{
        {"renamed", "safe"}, {"moved", "open"}, {"respelt", "r01"}};
    for (const auto& [name, rack] : racks) {
      proto::HostRecord before = record_of(name);
      before.set_rack(rack);
      ledger().hosts.put(transaction, name, 0, before);
      if (rack != "open")
        ledger().places.put(transaction, rack, 0,
                            apply_or_throw("", {}, place_event::Take{{"ada"}}, {}));
    }
    co_await cluster_.etcd().transact(transaction, 60s);
    for (const auto& [name, rack] : racks) co_await host(name, {0});
    co_await catch_up();
    EXPECT_EQ(owners_of(ledger().places.at("renamed").record), std::set<std::string>{"ada"});
    EXPECT_EQ(ledger().places.find("moved"), nullptr);
    EXPECT_EQ(ledger().places.find("respelt"), nullptr) << "its rack's cordon still covers it";
  });
}

TEST_F(ServiceTest, AHandoverBecomesAnAbortOnceItsDrainIsPausedOrCancelled) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto hand_over_in = [&](proto::DrainRecord::State state,
                                  uint64_t id) -> Task<std::string> {
      const std::string gang = (co_await change(source_, open(id))).move().gang();
      co_await catch_up();
      proto::DrainRecord drain = *ledger().drains.find(gang);
      drain.set_state(state);
      co_await cluster_.put(ledger().drains.key(gang), drain.SerializeAsString());
      const GuestRecord after = co_await change(destination_, hand_over(id));
      EXPECT_FALSE(after.has_move());
      drain.set_state(proto::DrainRecord::RUNNING);
      co_await cluster_.put(ledger().drains.key(gang), drain.SerializeAsString());
      co_return after.owner();
    };
    EXPECT_EQ(co_await hand_over_in(proto::DrainRecord::PAUSED, 1), "source");
    EXPECT_EQ(co_await hand_over_in(proto::DrainRecord::CANCELLING, 2), "source");
    EXPECT_EQ(co_await hand_over_in(proto::DrainRecord::RUNNING, 3), "destination");
  });
}

TEST_F(ServiceTest, AHandoverBesideAMemberOfItsGroupGoesByTheRuleOfThatMoment) {
  run([&]() -> Task<> {
    co_await prepare();
    co_await catch_up();
    auto [guest, revision] = ledger().guests.at("g");
    guest.mutable_definition()->set_group("db");
    proto::GroupRecord group;
    group.set_separate_hosts(true);
    etcd::Transaction transaction;
    ledger().guests.put(transaction, "g", revision, guest);
    ledger().groups.overwrite(transaction, "db", group);
    co_await cluster_.etcd().transact(transaction, 60s);
    const auto hand_over_beside_mate = [&](uint64_t id) -> Task<std::string> {
      co_await change(source_, open(id));
      ChangeGuest request = hand_over(id);
      request.mutable_hand_over()->set_group_mate("db-2");
      co_return (co_await change(destination_, request)).owner();
    };
    EXPECT_EQ(co_await hand_over_beside_mate(1), "source");
    co_await cluster_.put(ledger().groups.key("db"), "\xff\xff");
    co_await control_[1]->ledger.cache.catch_up();
    EXPECT_EQ(co_await hand_over_beside_mate(2), "source");
    co_await cluster_.put(ledger().groups.key("db"), "");
    co_await control_[1]->ledger.cache.catch_up();
    EXPECT_EQ(co_await hand_over_beside_mate(3), "destination");
  });
}

TEST_F(ServiceTest, ATableNeverPassesAnUnreadableRecordOffAsAbsent) {
  run([&]() -> Task<> {
    co_await prepare();
    const Table<proto::HostRecord>& hosts = ledger().hosts;
    const auto is_named = [](std::string name) {
      return [name](const proto::HostRecord& host) { return host.name() == name; };
    };
    co_await cluster_.put(hosts.key("source"), "\xff\xff");
    co_await catch_up();
    EXPECT_THROW(hosts.all(), Error);
    EXPECT_THROW(hosts.at("source"), Error);
    EXPECT_THROW(hosts.require_readable_if(is_named("source")), Error);
    EXPECT_NO_THROW(hosts.require_readable_if(is_named("destination")));
    EXPECT_EQ(hosts.readable().size(), 1);
    EXPECT_EQ(hosts.at("nobody").revision, 0);
    co_await cluster_.put(hosts.key("never-read"), "\xff\xff");
    co_await catch_up();
    EXPECT_THROW(hosts.require_readable_if(is_named("destination")), Error);
  });
}

TEST_F(ServiceTest, OneHostCannotActAsAnother) {
  run([&]() -> Task<> {
    co_await prepare();
    Client* stranger = co_await host("stranger", {0});
    EXPECT_EQ(co_await refusal(change(stranger, open(1))), Error::kDenied);
    co_await change(source_, open(1));
    EXPECT_EQ(co_await refusal(change(stranger, hand_over(1))), Error::kDenied);
    EXPECT_EQ(co_await refusal(change(source_, hand_over(1))), Error::kDenied);
    EXPECT_EQ(co_await refusal(change(stranger, abort(1))), Error::kDenied);
    EXPECT_TRUE((co_await change(stranger, abort(0))).has_move());
    EXPECT_EQ(co_await refusal(stranger->register_host(record_of("source"))), Error::kDenied);
  });
}

TEST_F(ServiceTest, OpensOnlyTheMoveThatWasOrdered) {
  run([&]() -> Task<> {
    co_await prepare();
    std::array forged{open(1), open(1), open(1)};
    forged[0].mutable_open()->set_destination("elsewhere");
    forged[1].mutable_open()->set_id(2);
    forged[2].mutable_open()->clear_signature();
    for (const ChangeGuest& each : forged)
      EXPECT_FALSE((co_await change(source_, each)).has_move());
    EXPECT_TRUE((co_await change(source_, open(1))).has_move());
  });
}

TEST_F(ServiceTest, TakesNoImageInAnotherHostsLog) {
  run([&]() -> Task<> {
    co_await prepare();
    co_await change(source_, open(1));
    const auto commit_in = [&](const std::string& gang, const std::string& writer) {
      ChangeGuest request = hand_over(1);
      request.mutable_hand_over()->mutable_image()->set_gang(gang);
      request.mutable_hand_over()->mutable_image()->set_log(new_log_id(gang, writer));
      return change(destination_, request);
    };
    EXPECT_EQ(co_await refusal(commit_in("d", "neighbour")), Error::kDenied);
    EXPECT_EQ(co_await refusal(commit_in("earlier", "destination")), Error::kDenied);
    const GuestRecord moved = co_await commit_in("d", "destination");
    EXPECT_EQ(moved.owner(), "destination");

    co_await commit(1, "destination");
    co_await change(destination_, open(2, 1, "source"));
    ChangeGuest with_previous = hand_over(2, "source");
    with_previous.mutable_hand_over()->mutable_image()->set_log(moved.image().log());
    EXPECT_EQ(co_await refusal(change(source_, with_previous)), Error::kDenied);
  });
}

TEST_F(ServiceTest, ListsAssignmentsAsFreshAsTheCall) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto assignments = [&] { return settle([&] { return destination_->assignments(); }); };
    EXPECT_EQ((co_await assignments()).guests_size(), 0);
    co_await change(source_, open(1));
    EXPECT_EQ((co_await assignments()).guests_size(), 1);
    co_await change(source_, abort(1));
    EXPECT_EQ((co_await assignments()).guests_size(), 0);
    EXPECT_EQ((co_await assignments()).open_gangs_size(), 1);
  });
}

TEST_F(ServiceTest, OneHostTakesEachTermOfARack) {
  run([&]() -> Task<> {
    co_await prepare();
    const proto::Leader first = co_await elect_leader(source_, ElectLeader::TAKE, 0);
    EXPECT_EQ((co_await elect_leader(destination_, ElectLeader::TAKE, 0)).record().host(),
              "source");
    const proto::Leader second =
        co_await elect_leader(destination_, ElectLeader::TAKE, first.term());
    EXPECT_GT(second.term(), first.term());
    EXPECT_EQ((co_await elect_leader(source_, ElectLeader::CONFIRM, 0)).term(), second.term());
  });
}

TEST_F(ServiceTest, EachNewLeaderGetsTheLatestHoldsThatALeaderHasWritten) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto write = [&](Client* host, int64_t term, uint64_t sequence) {
      ElectLeader request;
      request.set_action(ElectLeader::CONFIRM);
      request.set_term(term);
      request.mutable_holds()->set_sequence(sequence);
      request.mutable_holds()->add_hosts()->set_bytes(100 * sequence);
      return settle([=] { return host->elect_leader(request); });
    };
    const proto::Leader first = co_await elect_leader(source_, ElectLeader::TAKE, 0);
    EXPECT_TRUE(first.holds().is_complete());
    co_await write(source_, first.term(), 2);
    co_await write(destination_, first.term(), 3);  // which does not lead
    EXPECT_EQ((co_await write(source_, first.term(), 1)).holds().sequence(), 2);
    const proto::Leader second =
        co_await elect_leader(destination_, ElectLeader::TAKE, first.term());
    co_await write(source_, first.term(), 4);  // too late
    for (int repeats = 0; repeats < 2; ++repeats) {
      const proto::Leader third = co_await elect_leader(source_, ElectLeader::TAKE, second.term());
      EXPECT_EQ(third.holds().hosts_size() == 1 ? third.holds().hosts(0).bytes() : 0, 200);
      if (repeats == 0) continue;
      EXPECT_EQ((co_await write(source_, third.term(), 1)).holds().sequence(), 1);
    }
  });
}

TEST_F(ServiceTest, HoldsThatWereDeletedOrRestoredAreIncomplete) {
  run([&]() -> Task<> {
    co_await prepare();
    int64_t term = 0;
    const auto next_leader_knows_all = [&]() -> Task<bool> {
      const proto::Leader elected = co_await elect_leader(source_, ElectLeader::TAKE, term);
      term = elected.term();
      co_return elected.holds().is_complete();
    };
    const auto write = [&] {
      ElectLeader request;
      request.set_action(ElectLeader::CONFIRM);
      request.set_term(term);
      request.mutable_holds()->set_is_complete(true);
      return settle([=, this] { return source_->elect_leader(request); });
    };
    EXPECT_TRUE(co_await next_leader_knows_all());
    EXPECT_TRUE(co_await next_leader_knows_all()) << "the first has granted nothing";

    etcd::Transaction removal;
    removal.writes[ledger().holds.key("r1")] = std::nullopt;
    co_await cluster_.etcd().transact(removal, 60s);
    EXPECT_FALSE(co_await next_leader_knows_all());
    co_await write();
    EXPECT_TRUE(co_await next_leader_knows_all());

    co_await cluster_.put(ledger().former.key(kAcceptedAt), "");
    EXPECT_FALSE(co_await next_leader_knows_all());
    co_await write();
    EXPECT_TRUE(co_await next_leader_knows_all());
  });
}

TEST_F(ServiceTest, ATakeoverNoticeStandsOnlyUntilTheLeaderIsConfirmed) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto give_notice = [&](int64_t term) -> Task<int64_t> {
      co_return (co_await elect_leader(destination_, ElectLeader::GIVE_NOTICE, term))
          .takeover_notice();
    };
    const int64_t first = (co_await elect_leader(source_, ElectLeader::TAKE, 0)).term();
    const int64_t answered = co_await give_notice(first);
    EXPECT_NE(answered, 0);
    EXPECT_EQ(co_await give_notice(first), answered);
    EXPECT_EQ((co_await elect_leader(source_, ElectLeader::CONFIRM, first)).term(), first);
    const proto::Leader second = co_await elect_leader(destination_, ElectLeader::TAKE, first);
    EXPECT_EQ(second.takeover_notice(), 0);

    EXPECT_EQ(co_await give_notice(first), 0);
    const int64_t standing = co_await give_notice(second.term());
    EXPECT_GT(standing, answered);
    co_await elect_leader(source_, ElectLeader::CONFIRM, first);  // not its to answer
    EXPECT_EQ(co_await give_notice(second.term()), standing);
  });
}

TEST_F(ServiceTest, NoticesJoinThoseThatWaitUntilThereAreTooMany) {
  run([&]() -> Task<> {
    co_await prepare();
    Client* talker = co_await host("talker", {0});
    proto::Notices notices;
    notices.add_notices()->set_text(std::string(3000, 'x'));
    for (const uint64_t id : {1, 1, 2, 2, 3}) {
      notices.set_id(id);
      EXPECT_EQ(co_await settle([&] { return talker->store_notices(notices); }), id < 3);
    }
  });
}

TEST_F(ServiceTest, AHostsWritesUseUpItsOwnShareAndNoOther) {
  run([&]() -> Task<> {
    co_await prepare();
    Client* flooder = co_await host("flooder", {0});
    proto::Notices notices;
    notices.set_id(1);
    for (int i = 0; i < 2000; ++i) notices.add_notices();
    EXPECT_TRUE(co_await settle([&] { return flooder->store_notices(notices); }));
    etcd::Transaction whole_share;
    whole_share.writes["k"] = std::string(24 * kMiB - 100 * kKiB, 'x');
    EXPECT_THROW(ledger().shares.charge("flooder", whole_share), Error);
    EXPECT_NO_THROW(ledger().shares.charge("source", whole_share));
  });
}

TEST_F(ServiceTest, AHostWhoseShareIsUsedUpCanOnlyTakeTheStepsOfAMove) {
  run([&]() -> Task<> {
    co_await prepare();
    const net::Identity source{"source", net::Identity::Role::kHost, "r1"};
    const auto try_change = [&](ChangeGuest request) -> Task<std::string> {
      request.set_guest("g");
      const auto error = co_await try_await(change_guest(ledger(), request, source));
      co_return error ? error->what() : "";
    };
    // The share grows again meanwhile, but by far less than these calls would write.
    const auto is_held_back = [&](std::function<ChangeGuest(int)> request) -> Task<bool> {
      for (int i = 0; i < 100; ++i) {
        try {
          for (;;) ledger().shares.charge("source", {}, 100);
        } catch (const Error&) {
        }
        if ((co_await try_change(request(i))).find("too much") != std::string::npos) co_return true;
      }
      co_return false;
    };
    EXPECT_TRUE(co_await is_held_back([](int i) {
      ChangeGuest abort;
      abort.mutable_abort()->set_id(1000 + i);  // no such move was ever ordered
      return abort;
    }));

    co_await change(source_, open(7));
    co_await change(destination_, hand_over(7));
    ChangeGuest checked;
    checked.mutable_checked()->set_id(7);
    co_await change(source_, checked);
    EXPECT_TRUE(co_await is_held_back([&](int) { return checked; }));
  });
}

TEST_F(ServiceTest, BelievesABrokenPromiseOnlyFromTheSourceOfAnOrderedMove) {
  run([&]() -> Task<> {
    co_await prepare();
    ChangeGuest report;
    report.mutable_checked()->mutable_stats()->mutable_pause()->set_pages_wrongly_unread(1);
    const auto is_believed = [&](Client* host, uint64_t move) -> Task<bool> {
      report.mutable_checked()->set_id(move);
      GuestRecord ignored;
      co_await try_await(change(host, report), ignored);  // it may be denied
      proto::ReportMoveStats stats;
      stats.set_id(move);
      *stats.mutable_stats() = report.checked().stats();
      co_await try_await(settle([&] { return host->send_stats(stats); }));
      co_await catch_up();
      co_return !ledger().broken_promises.all().empty();
    };
    EXPECT_FALSE(co_await is_believed(source_, 5));
    co_await change(source_, abort(6));  // leaves a record, though nobody ordered that move
    EXPECT_FALSE(co_await is_believed(source_, 6));

    co_await change(source_, open(7));
    co_await change(destination_, hand_over(7));
    co_await commit(7, "destination");
    EXPECT_FALSE(co_await is_believed(destination_, 7));
    EXPECT_TRUE(co_await is_believed(source_, 7));  // though its move has ended
  });
}

// Its log keeps that move's pages, so its mirrors must go on taking it.
TEST_F(ServiceTest, AHostStaysADestinationOfItsDrainWhenItsGuestHasGone) {
  run([&]() -> Task<> {
    co_await prepare();
    const auto destinations = [&](std::string gang) -> Task<std::string> {
      const proto::GangAccess access = co_await settle([&] { return source_->check_gang(gang); });
      std::string names;
      for (const auto& each : access.hosts()) names += each.is_destination() ? each.name() : "";
      co_return names;
    };
    co_await cluster_.put(ledger().drains.key("other"), drain_record().SerializeAsString());
    EXPECT_EQ(co_await destinations("d"), "");
    co_await change(source_, open(7));
    EXPECT_EQ(co_await destinations("d"), "destination");
    co_await change(source_, abort(7));
    co_await catch_up();
    etcd::Transaction removal;
    ledger().stage(removal, "g", ledger().guests.revision("g"), {.remove = true});
    co_await cluster_.etcd().transact(removal, 60s);
    EXPECT_EQ(co_await destinations("d"), "destination");
    EXPECT_EQ(co_await destinations("other"), "");
  });
}

TEST_F(ServiceTest, AnswersAHostsFloodOfCallsOnlyAtItsShare) {
  run([&]() -> Task<> {
    co_await prepare();
    constexpr int kBeyondBurst = 600;
    Client* const flooder = co_await host("flooder", {0});
    const Time began = now();
    co_await for_each_index(CallShares::kBurstCalls + kBeyondBurst, 8, [&](size_t) -> Task<> {
      co_await settle([&] { return flooder->check_in(); });
    });
    EXPECT_GE(now() - began, kBeyondBurst * CallShares::kCostOfCall);
  });
}

TEST_F(ServiceTest, AControlHostTakesItsNamesakeForDeadOnlyAtItsOwnAddress) {
  run([&]() -> Task<> {
    co_await prepare();
    proto::CoordinatorRecord self;
    self.set_name("c0");
    self.set_api_address("successor:7443");
    etcd::Transaction elect;
    ledger().elections.put(elect, Ledger::kCoordinator, 0, self);
    co_await cluster_.etcd().transact(elect, 60s);
    co_await catch_up();

    self.set_api_address("replaced:7443");
    auto& election = StoreCluster::forever<Election>(ledger(), self);
    const Time began = now();
    election.start();
    co_await election.win();
    EXPECT_GE(now() - began, Election::kTimeout);  // in which a heartbeat would have stopped it
  });
}

TEST_F(ServiceTest, ADeposedCoordinatorCannotWrite) {
  run([&]() -> Task<> {
    co_await prepare();
    // One that was elected and has since stopped: its pulse stands still.
    proto::CoordinatorRecord self;
    self.set_name("stopped");
    etcd::Transaction elect;
    ledger().elections.put(elect, Ledger::kCoordinator, 0, self);
    co_await cluster_.etcd().transact(elect, 60s);
    co_await catch_up();
    const Term old{ledger().elections.revision(Ledger::kCoordinator)};

    self.set_name("c0");
    auto& election = StoreCluster::forever<Election>(ledger(), self);
    election.start();
    const Term term = co_await election.win();
    EXPECT_GT(term, old);
    const auto remove = [&](Term as) {
      return settle([=, this] {
        return ledger().write(as, "g", ledger().guests.revision("g"), {.remove = true});
      });
    };
    EXPECT_EQ(co_await refusal(remove(old)), Error::kConflict);
    EXPECT_EQ(ledger().guests_of("source").size(), 1);
    co_await remove(term);
    EXPECT_EQ(ledger().guests_of("source").size(), 0);
  });
}

}  // namespace
}  // namespace gangway::ledger
