// A writer, a mirror or a holder that uses all that it is told against the other copies.
#include <fcntl.h>

#include "unit/replication/fixture.h"

namespace gangway::replication {
namespace {

// b1 has written two images, which share a frame, and b2 mirrors them.
class HostileHolder : public VaultRack {
 protected:
  HostileHolder() {
    start_writer();
    shared_ = append(1, 2);
    for (const size_t i : {0, 1}) {
      ImageBuilder builder(writer_, 2);
      own_[i] = append(10 + i, 1);
      builder.set(0, Location::in(shared_, i));
      builder.set(1, Location::in(own_[i], 0));
      images_[i] = record_as(std::to_string(i), commit(builder, ""),
                             page_numbered(1 + i) + page_numbered(10 + i));
    }
  }

  proto::Image& record(size_t image) {
    return *members_.ledger.guests[std::to_string(image)].mutable_image();
  }
  std::shared_ptr<Log> log_on(size_t host) { return hosts_[host].vault.find("gang", log()); }
  net::ConnectionPtr dial(size_t from, size_t to) {
    rack::Member& callee = hosts_[to].member;
    return result_of(hosts_[from].member.network().dial(callee.name(), callee.network().address()));
  }
  void put(size_t from, size_t to, uint64_t offset, const Frame& frame) {
    proto::PutFrame request;
    request.set_gang("gang");
    request.set_log(log());
    request.set_extent(Extent::at(offset, frame.bytes().size()).bits);
    result_of(dial(from, to)->call_with<proto::Done>(request, frame.bytes()));
  }
  void get(size_t from, size_t to, size_t image, Extent frame) {
    proto::GetFrame request;
    request.set_gang("gang");
    request.set_log(log());
    request.set_manifest(images_[image].manifest());
    request.set_extent(frame.bits);
    result_of(dial(from, to)->call_with<proto::Done>(request, {}));
  }
  // With right checksums.
  Frame forged(const std::string& pages) {
    return Frame::make(
        key_of(log()),
        {.fingerprints = std::vector<page::Fingerprint>(pages.size() / kPageSize, 1)},
        as_bytes(pages), pages.size());
  }
  void copy_to_b3(size_t image, std::vector<std::string> from = {"b1", "b2"}) {
    std::vector<proto::HostRecord> holders;
    for (const std::string& host : from) holders.push_back(members_.ledger.hosts[host]);
    result_of(RepairingReader(hosts_[2].vault, hosts_[2].member, record(image), holders).repair());
    record(image).clear_wanted();
    record(image).add_hosts("b3");
  }
  bool is_right(size_t host, size_t image) {
    const Image opened = result_of(Image::open(images_[image], Image::frames_of(log_on(host))));
    return result_of(opened.has_root(images_[image].root()));
  }

  Extent shared_;
  std::array<Extent, 2> own_;
  std::array<proto::Image, 2> images_;
};

TEST_F(HostileHolder, AsMirrorCannotWriteToTheLog) {
  for (const size_t victim : {0, 2}) {
    EXPECT_THAT([&] { put(1, victim, 0, forged(zero_pages(2))); },
                Fails(Error::kDenied, "does not write"));
  }
}

TEST_F(HostileHolder, AsWriterCannotChangeWhatItsMirrorHas) {
  put(0, 1, shared_.offset(), forged(zero_pages(2)));
  for (const uint64_t offset : {shared_.offset(), shared_.offset() + kBlockSize}) {
    EXPECT_THAT([&] { put(0, 1, offset, forged(zero_pages(1))); },
                Fails(Error::kDenied, "overlaps"));
  }
  EXPECT_TRUE(is_right(1, 0));

  Vault restarted(hosts_[1].directory);
  const Frame frame = forged(zero_pages(1));
  const Extent inside = Extent::at(shared_.offset() + kBlockSize, frame.bytes().size());
  EXPECT_FALSE(result_of(restarted.find(images_[0])->put_if_vacant(inside, frame)));
}

TEST_F(HostileHolder, ReadsOnlyTheFramesOfItsOwnImage) {
  record(1).clear_wanted();
  get(2, 0, 0, own_[0]);
  for (const size_t image : {0, 1}) {
    for (const Extent frame : {own_[1], Extent{images_[1].manifest()}}) {
      EXPECT_THAT([&] { get(2, 0, image, frame); }, Fails(Error::kDenied, ""));
    }
  }
}

TEST_F(HostileHolder, AsWriterReadsNothingOnceTheDrainIsOverAndItHoldsNoImage) {
  writer_->stop();
  record(0).set_hosts(0, "b3");
  run_until([&] { return !log_on(1)->is_peer("b1"); });
  EXPECT_THAT([&] { get(0, 1, 0, own_[0]); }, Fails(Error::kDenied, "does not name"));
}

TEST_F(HostileHolder, CannotMakeAWrongCopyCount) {
  log_on(0)->put(own_[0], forged(zero_pages(1)));
  EXPECT_THAT([&] { copy_to_b3(0, {"b1"}); }, Fails(Error::kCorrupt, "root"));
  copy_to_b3(0);
  EXPECT_TRUE(is_right(2, 0));
}

TEST_F(HostileHolder, ThatServesADamagedFrameNoticesItButIsNotKeptChecking) {
  writer_->stop();
  const uint64_t& losses = hosts_[0].vault.disk().losses;
  get(2, 0, 0, own_[0]);
  EXPECT_EQ(losses, 0);
  File::open(hosts_[0].path_of(log()), O_WRONLY)
      .write_at(own_[0].offset() + 40, as_bytes("damage"));
  for (int i = 0; i < 2; ++i) get(2, 0, 0, own_[0]);
  EXPECT_EQ(losses, 1);
}

// The count of losses is the whole disk's, so the first check cannot vouch for the replica.
TEST_F(HostileHolder, DamageElsewhereCostsAWholeReplicaOnlyASecondCheck) {
  writer_->stop();
  RepairingReader first(hosts_[1].vault, hosts_[1].member, record(0), {});
  first.on_read = [&] { hosts_[1].vault.note_damage(); };
  EXPECT_THAT([&] { result_of(first.repair()); }, Fails(Error::kUnknown, "lost frames meanwhile"));
  EXPECT_FALSE(first.is_lost());

  record(0).clear_hosts();
  record(0).add_wanted("b2");
  result_of(RepairingReader(hosts_[1].vault, hosts_[1].member, record(0), {}).repair());
}

TEST_F(HostileHolder, CannotPassOffAnotherImagesManifest) {
  writer_->stop();
  log_on(0)->put({images_[0].manifest()}, result_of(log_on(0)->read({images_[1].manifest()})));
  copy_to_b3(0);
  EXPECT_TRUE(is_right(2, 0));
}

TEST_F(HostileHolder, CannotSpoilOneImageThroughAFrameThatIsRightForAnother) {
  copy_to_b3(0, {"b2"});
  log_on(0)->put(shared_, forged(zero_pages(1) + page_numbered(2)));
  log_on(2)->put(own_[1], forged(zero_pages(1)));  // as it gave it at an earlier try
  copy_to_b3(1);
  EXPECT_TRUE(is_right(2, 0));
  EXPECT_TRUE(is_right(2, 1));
}

}  // namespace
}  // namespace gangway::replication
