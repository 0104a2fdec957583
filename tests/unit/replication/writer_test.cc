#include "replication/writer.h"

#include "unit/replication/fixture.h"

namespace gangway::replication {
namespace {

using testing::ElementsAre;

class Writers : public VaultRack {
 protected:
  size_t frames_on(size_t host) {
    const auto copy = Vault(hosts_[host].directory).find("gang", log());
    copy->set_key(secret_of(log()));
    size_t frames = 0;
    result_of(copy->list([&](Extent, auto&) { ++frames; }));
    return frames;
  }
  // The writer finds out with the next frame.
  void lose_mirror() {
    *hosts_[1].refusing = true;
    append(9000, 1);
    run_until([&] { return !hosts_[2].vault.logs().empty(); });
  }
};

TEST_F(Writers, SyncOnAsManyHostsAsTheGangWants) {
  gang_.set_copies(3);
  start_writer();
  int kept = 0;
  int synced = 0;
  const DurabilityCallbacks callbacks{.replicated = [&] { ++kept; },
                                      .synced = [&] { EXPECT_LT(synced++, kept); }};
  for (int i = 0; i < 5; ++i) writer_->append(frame_of(key_of(log()), 1 + i, 1), callbacks);
  EXPECT_THAT(result_of(writer_->sync()), ElementsAre("b1", "b2", "b3"));
  EXPECT_EQ(kept, 5);
  EXPECT_EQ(synced, 5);
  for (const size_t host : {0, 1, 2}) EXPECT_EQ(frames_on(host), 5);
}

TEST_F(Writers, KeepRecordsWithoutAMirrorOnARacksOnlyUncordonedHost) {
  members_.ledger.cordoned = {"b2", "b3"};
  result_of(hosts_[0].member.permissions().get_new("gang"));
  start_writer();
  int kept = 0;
  const auto append_record = [&] {
    const std::string record = "a record";
    writer_->append(
        Frame::make(key_of(log()), {.kind = Kind::kRecord}, as_bytes(record), record.size()),
        {.replicated = [&] { ++kept; }});
  };
  append_record();
  run_until([&] { return kept == 1; });
  append_record();
  writer_->stop();
  run_until([&] { return kept == 2; });
  EXPECT_THAT(hosts_[1].vault.logs(), testing::IsEmpty());
}

TEST_F(Writers, GiveWayToARecoveryHereOrOnTheirMirrorButNotForEver) {
  start_writer();
  EXPECT_FALSE(result_of(writer_->give_way_to_recoveries()));
  for (const size_t host : {1, 0}) {
    const auto is_over = std::make_shared<bool>();
    spawn("recovering",
          hosts_[host].vault.disk().for_recovery([](std::shared_ptr<bool> is_over) -> Task<> {
            while (!*is_over) co_await sleep(1ms);
          }(is_over)));
    // A mirror says so in its replies.
    for (int tries = 0; !result_of(writer_->give_way_to_recoveries()); ++tries) {
      ASSERT_LT(tries, 20);
      append(1, 1);
      result_of(writer_->sync());
    }
    *is_over = true;
    for (int tries = 0; result_of(writer_->give_way_to_recoveries()); ++tries) ASSERT_LT(tries, 20);
  }
}

TEST_F(Writers, GiveANewMirrorTheLogFromItsStart) {
  start_writer();
  for (int i = 0; i < 300; ++i) append(1 + i, 1);
  EXPECT_THAT(result_of(writer_->sync()), ElementsAre("b1", "b2"));
  lose_mirror();
  EXPECT_THAT(result_of(writer_->sync()), ElementsAre("b1", "b3"));
  EXPECT_EQ(frames_on(2), 301);
  EXPECT_THAT(writer_->lost(), testing::IsEmpty());
}

TEST_F(Writers, TakeNewFramesWhileANewMirrorCatchesUp) {
  start_writer();
  Extent last;
  for (int i = 0; i < 40; ++i) last = append(1, 256);  // more than may be unmirrored
  result_of(writer_->sync());
  *hosts_[2].stalling_before = last.end();
  lose_mirror();

  bool kept = false;
  writer_->append(frame_of(key_of(log()), 1, 1), {.replicated = [&] { kept = true; }});
  result_of(writer_->wait_for_capacity(Priority::kNormal));
  run_until([&] { return kept; });

  bool synced = false;
  spawn("syncing", [&]() -> Task<> { synced = !(co_await writer_->sync()).empty(); });
  result_of(sleep(100ms));
  EXPECT_FALSE(synced);
  *hosts_[2].stalling_before = 0;
  run_until([&] { return synced; });
  EXPECT_EQ(frames_on(2), 42);
}

TEST_F(Writers, LeaveASlowMirrorAndSyncOnTheNext) {
  *hosts_[1].stalling_before = kMaxLogBytes;
  start_writer();
  for (int i = 0; i < 5; ++i) append(1 + i, 1);
  std::vector<std::string> replicas;
  spawn("syncing", [&]() -> Task<> { replicas = co_await writer_->sync(); });
  run_until([&] { return !hosts_[1].vault.logs().empty(); });
  hosts_[1].member.set_slowness(proto::SLOW_DISK);
  run_until([&] { return !replicas.empty(); });
  EXPECT_THAT(replicas, ElementsAre("b1", "b3"));
  EXPECT_EQ(frames_on(2), 5);
  *hosts_[1].stalling_before = 0;
}

TEST_F(Writers, KeepASlowMirrorIfThereIsNoOther) {
  gang_.set_copies(3);
  hosts_[1].member.set_slowness(proto::SLOW_LINK);
  run_until([&] { return hosts_[0].member.is_slow("b2"); });
  start_writer();
  append(1, 1);
  EXPECT_THAT(result_of(writer_->sync()), testing::UnorderedElementsAre("b1", "b2", "b3"));
  EXPECT_THAT(members_.log.text(), testing::Not(testing::HasSubstr("it is slow")));
}

TEST_F(Writers, DoNotTakeTheLeadersWordThatAMirrorIsSlow) {
  start_writer();
  proto::Join lie;
  lie.mutable_health()->set_slow(proto::SLOW_DISK);
  lie.set_address(hosts_[1].member.network().address());
  hosts_[1].member.leader()->tell(lie);  // the mirror itself knows nothing of it
  run_until([&] { return hosts_[0].member.is_slow("b2"); });
  result_of(sleep(100ms));
  append(1, 1);
  EXPECT_THAT(result_of(writer_->sync()), ElementsAre("b1", "b2"));
}

TEST_F(Writers, KeepAFrameThatIsOnNeitherHostOutOfEveryImage) {
  start_writer();
  ImageBuilder needing_it(writer_, 1);
  ImageBuilder other(writer_, 1);
  const Extent frame = append(1, 1);
  needing_it.set(0, Location::in(frame, 0));
  other.set(0, Location::in(append(2, 1), 0));
  result_of(writer_->sync());
  damage(hosts_[0].path_of(log()), frame);
  lose_mirror();

  EXPECT_THAT([&] { result_of(needing_it.sync()); }, Fails(Error::kCorrupt, "damaged"));
  EXPECT_THAT(writer_->lost(), ElementsAre(frame));
  EXPECT_THAT([&] { result_of(needing_it.finish("")); }, Fails(Error::kCorrupt, "damaged"));
  EXPECT_THAT(result_of(other.finish("")).wanted(), ElementsAre("b1", "b3"));
  EXPECT_THAT(result_of(other.sync()), ElementsAre("b1", "b3"));
}

TEST_F(Writers, NeverSyncWithTooFewCopies) {
  *hosts_[1].refusing = *hosts_[2].refusing = true;
  start_writer();
  append(1, 1);
  spawn("ending the gang", [&]() -> Task<> {
    while (hosts_[2].vault.logs().empty()) co_await sleep(1ms);
    co_await sleep(50ms);
    writer_->stop();
  });
  EXPECT_THAT([&] { result_of(writer_->sync()); }, Fails(Error::kConflict, "the drain is over"));
}

}  // namespace
}  // namespace gangway::replication
