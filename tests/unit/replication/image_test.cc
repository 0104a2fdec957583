#include "vault/image.h"

#include <sys/resource.h>

#include <csignal>

#include "unit/replication/fixture.h"

namespace gangway::replication {
namespace {

using testing::IsEmpty;

// The image holds 8 pages of two frames, and then zeros. A third frame has been overwritten.
class Images : public VaultRack {
 protected:
  Images() {
    start_writer();
    ImageBuilder builder(writer_, 10);
    unused_ = append(100, 1);
    for (int i = 0; i < 40'000; ++i) builder.set(i % 10, Location::in(unused_, 0));  // many maps
    frames_ = {append(1, 4), append(5, 4)};
    for (PageNumber page = 0; page < 10; ++page) {
      builder.set(page, page < 8 ? Location::in(frames_[page / 4], page % 4) : Location());
    }
    record_ = commit(builder, "registers");
    record_ = record_as("guest", record_, pages_from(1, 8) + zero_pages(2), "registers");
  }

  Image open_on(size_t host) {
    const auto log = Vault(hosts_[host].directory).find(record_);
    return result_of(Image::open(record_, Image::frames_of(log)));
  }
  static std::vector<PageNumber> wrong_pages(const Image& image) {
    const Buffer memory = Buffer::copy_of(as_bytes(zero_pages(image.pages())));
    result_of(image.read(0, memory.span()));
    return differing_pages(as_text(memory.span()), pages_from(1, 8) + zero_pages(2));
  }
  RepairingReader reader_on(size_t host, const std::string& second_address = "") {
    std::vector<proto::HostRecord> holders(2);
    for (size_t i = 0; i < holders.size(); ++i) {
      holders[i].set_name(hosts_[i].member.name());
      holders[i].set_address(hosts_[i].member.network().address());
    }
    if (!second_address.empty()) holders[1].set_address(second_address);
    return {hosts_[host].vault, hosts_[host].member, record_, holders};
  }

  Extent unused_;
  std::array<Extent, 2> frames_;
  proto::Image record_;
};

TEST_F(Images, AreWholeOnBothHostsAndNeedOnlyTheLatestPages) {
  for (const size_t host : {0, 1}) {
    const Image image = open_on(host);
    EXPECT_THAT(wrong_pages(image), IsEmpty());
    EXPECT_EQ(image.device_state(), "registers");
    EXPECT_FALSE(image.frames().contains(unused_));
  }
  result_of(writer_->log()->keep_only(open_on(0).frames()));
  EXPECT_THAT(wrong_pages(open_on(0)), IsEmpty());
}

TEST_F(Images, KeepTheFramesThatTheirPatchesGoOn) {
  ImageBuilder builder(writer_, 1);
  Extent base = append(1, 1);
  builder.set(0, Location::in(base, 0));
  std::string page = pages_from(1, 1);
  for (int i = 0; i < 17; ++i) {  // the last is as deep as a patch can be
    const int block = i * 7 % 3;
    page[block * page::kDeltaBlock + i] ^= 1;
    const Patch patch = builder.map().patch_for(0, 1 << block);
    const Buffer plain = write_patches({&patch, 1}, as_bytes(page));
    const Frame frame =
        Frame::make(writer_->log()->key(), {.kind = Kind::kPatches, .fingerprints = {1}},
                    plain.span(), plain.size());
    const Extent extent = writer_->append(frame);
    builder.set(0, Location::in(extent, 0), patch);
    if (!patch.base) base = extent;
  }
  record_ = commit(builder, "");
  result_of(writer_->log()->keep_only(open_on(0).frames()));

  const Buffer memory(kPageSize);
  result_of(open_on(0).read(0, memory.span()));
  EXPECT_EQ(as_text(memory.span()), page);
  damage(hosts_[0].path_of(log()), base);
  EXPECT_THAT([&] { result_of(open_on(0).read(0, memory.span())); },
              Fails(Error::kCorrupt, "damaged"));
}

TEST(Patches, AreNotFollowedFurtherThanAnyWriterStacksThem) {
  // As a hostile holder would make them up: each goes on the block before it.
  size_t frames_read = 0;
  const auto endless = [&](Extent extent) -> Task<Frame::Contents> {
    if (++frames_read > 1000) throw Error(Error::kFailed, "it would have gone on for years");
    const Patch patch{Location::in(Extent::at(extent.offset() - kBlockSize, kBlockSize), 0), 1};
    co_return Frame::Contents{Kind::kPatches, 1,
                              write_patches({&patch, 1}, as_bytes(page_numbered(1)))};
  };
  const Location last = Location::in(Extent::at(kBlockSize << 39, kBlockSize), 0);
  const Buffer page(kPageSize);
  EXPECT_THAT([&] { result_of(read_pages({&last, 1}, page.span(), endless, Priority::kNormal)); },
              Fails(Error::kCorrupt, "patch"));
}

TEST_F(Images, AreReadInParts) {
  const Buffer part = Buffer::copy_of(as_bytes(zero_pages(2)));
  result_of(open_on(0).read(3, part.span()));
  EXPECT_THAT(differing_pages(as_text(part.span()), pages_from(4, 2)), IsEmpty());
}

TEST_F(Images, AreRepairedFromTheOtherCopy) {
  damage(hosts_[0].path_of(log()), frames_[1]);
  EXPECT_THAT([&] { wrong_pages(open_on(0)); }, Fails(Error::kCorrupt, "damaged"));
  RepairingReader repairing_reader = reader_on(0);
  result_of(repairing_reader.repair());
  EXPECT_EQ(repairing_reader.frames_fetched(), 1);
  EXPECT_THAT(wrong_pages(open_on(0)), IsEmpty());
}

TEST_F(Images, AreCopiedFromTwoHoldersThatAreEachDamaged) {
  damage(hosts_[0].path_of(log()), frames_[0]);
  damage(hosts_[0].path_of(log()), {record_.manifest()});
  damage(hosts_[1].path_of(log()), frames_[1]);
  result_of(reader_on(2).repair());
  EXPECT_THAT(wrong_pages(open_on(2)), IsEmpty());
}

TEST_F(Images, AreGivenUpOnlyWhenEveryHolderHasSaidSo) {
  for (const size_t host : {0, 1}) damage(hosts_[host].path_of(log()), frames_[0]);
  EXPECT_THAT([&] { result_of(reader_on(2, members_.next_address()).repair()); },
              Fails(Error::kUnknown, "b2"));
  EXPECT_THAT([&] { result_of(reader_on(2).repair()); }, Fails(Error::kCorrupt, "every host"));
}

TEST_F(Images, StayWholeWhileTheDiskRefusesLaterFramesOfTheirLog) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit full{Extent{record_.manifest()}.end(), before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full);
  append(200, 4);
  const auto refusal = result_of(try_await(writer_->log()->sync()));
  const auto loss = result_of(try_await(reader_on(0).repair()));
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_TRUE(refusal);
  EXPECT_FALSE(loss);
}

TEST_F(Images, CanBeReadOnAHostWhoseDiskIsFullButDoNotCountAsHeld) {
  create_symlink("/dev/full", hosts_[2].path_of(log()));
  RepairingReader repairing_reader = reader_on(2);
  EXPECT_THAT(wrong_pages(result_of(repairing_reader.open())), IsEmpty());
  EXPECT_THAT([&] { result_of(repairing_reader.repair()); }, Fails(Error::kNoRoom, ""));
  result_of(hosts_[2].vault.remove(hosts_[2].vault.find("gang", log())));
}

// A restore leaves them in memory, where the next repair reads them.
TEST_F(Images, AreNotAllHereWhileTheDiskRefusesTheirFrames) {
  create_symlink("/dev/full", hosts_[2].path_of(log()));
  const auto copy = hosts_[2].vault.log(record_);
  const Image image = open_on(0);
  for (const Extent extent : image.frames())
    copy->put(extent, result_of(writer_->log()->read(extent)));
  RepairingReader repairing_reader = reader_on(2);
  EXPECT_TRUE(result_of(try_await(repairing_reader.repair())));
  EXPECT_EQ(repairing_reader.frames_fetched(), 0);
  EXPECT_FALSE(repairing_reader.is_all_here());
  result_of(hosts_[2].vault.remove(copy));
}

}  // namespace
}  // namespace gangway::replication
