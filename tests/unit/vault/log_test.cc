#include "vault/log.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>

#include "support/frames.h"
#include "support/scratch.h"
#include "support/waiting.h"
#include "vault/vault.h"

namespace gangway::vault {
namespace {

using testing::ElementsAre;

constexpr LogId kLog = 7;

std::string secret_of(LogId log) { return fmt::format("{:032}", log); }
LogKey key_of(LogId log) { return {log, Cipher::fastest(secret_of(log))}; }

class Logs : public testing::Test {
 protected:
  Logs() { log_->set_key(secret_of(kLog)); }

  // Frame `number` has a place of its own, whichever others the log holds.
  static Extent extent(size_t number) { return Extent::at(number * kSize, kSize); }
  void put(size_t number) {
    log_->put(extent(number), frame_of(key_of(kLog), 1 + 100 * number, kPages));
  }
  void expect_frame(size_t number) {
    const Buffer pages = result_of(log_->read(extent(number))).unpack(Kind::kPages);
    EXPECT_TRUE(as_text(pages.span()) == pages_from(1 + 100 * number, kPages)) << number;
  }
  std::vector<size_t> listed() {
    std::vector<size_t> numbers;
    result_of(log_->list([&](Extent at, auto&) { numbers.push_back(at.offset() / kSize); }));
    std::ranges::sort(numbers);
    return numbers;
  }
  void restart() {
    result_of(log_->sync());
    log_ = Vault(scratch_ / "vault").find("gang", kLog);
    log_->set_key(secret_of(kLog));
  }

  static constexpr size_t kPages = 63;
  static constexpr size_t kSize = (kPages + 1) * kBlockSize;
  Scratch scratch_;
  Vault vault_{scratch_ / "vault"};
  const Path path_ = scratch_ / "vault/gang.0000000000000007.log";
  std::shared_ptr<Log> log_ = vault_.log("gang", kLog);
};

TEST_F(Logs, GiveWayWhileARecoveryIsWritingButNotForEver) {
  const auto is_over = std::make_shared<bool>();
  const auto write = [](std::shared_ptr<bool> is_over) -> Task<> {
    while (!*is_over) co_await sleep(1ms);
  };
  spawn("recovering", vault_.disk().write_for_recovery(write(is_over), kMiB));
  run_until([&] { return vault_.disk().is_recovering(); });
  const Time began = now();
  put(0);
  result_of(log_->flushed());
  EXPECT_GT(now() - began, 1s);
  *is_over = true;
  run_until([&] { return !vault_.disk().is_recovering(); });
}

TEST_F(Logs, ServeAFrameAtOnceAndAfterARestart) {
  for (const size_t number : {5, 0, 1, 3}) put(number);
  expect_frame(3);
  restart();
  EXPECT_THAT(listed(), ElementsAre(0, 1, 3, 5));
  for (const size_t number : {0, 1, 3, 5}) expect_frame(number);
  for (const size_t missing : {2, 99}) {
    EXPECT_THAT([&] { expect_frame(missing); }, Fails(Error::kCorrupt, "missing or damaged"));
  }
}

TEST_F(Logs, AreListedPastDamageAndATornEnd) {
  for (size_t number = 0; number < 4; ++number) put(number);
  restart();
  damage(path_, extent(1));
  resize_file(path_, extent(3).offset() + 100);
  EXPECT_THAT(listed(), ElementsAre(0, 2));
  expect_frame(2);
}

TEST_F(Logs, AreListedOnceThoughFramesLieAcrossTheSegmentsThatAreSearchedAtOnce) {
  std::multiset<Extent> expected;
  for (uint64_t boundary = 32 * kMiB; boundary < 2 * kGiB; boundary += 64 * kMiB / 2 * 3) {
    for (const uint64_t offset : {boundary - kBlockSize, boundary - kBlockSize + kSize}) {
      log_->put(*expected.insert(Extent::at(offset, kSize)), frame_of(key_of(kLog), 1, kPages));
    }
  }
  restart();
  std::multiset<Extent> found;
  result_of(log_->list([&](Extent at, auto&) { found.insert(at); }));
  EXPECT_EQ(found, expected);
}

// A disk's call does not end while all of the disk's threads are held.
TEST_F(Logs, StoreNoFrameIfTheDiskBeginsToHangInAListing) {
  put(0);
  restart();
  expect_frame(0);  // the file is open now, so the listing is the disk's next call
  auto& hangs = forever<std::atomic<bool>>(true);
  auto& held = forever<std::atomic<size_t>>(0);
  for (size_t i = 0; i < disk_threads().max_threads(); ++i) {
    spawn("hanging", disk_threads().run([&] {
      ++held;
      hangs.wait(true);
    }));
  }
  run_until([&] { return held == disk_threads().max_threads(); });
  const auto store = [log = log_](size_t number) {
    return log->put_if_vacant(extent(number), frame_of(key_of(kLog), 1 + 100 * number, kPages));
  };
  auto& failure = forever<std::optional<Error>>();
  spawn("restoring", [&failure, store]() -> Task<> { failure = co_await try_await(store(1)); });
  EXPECT_NO_THROW(run_until([&] { return failure.has_value(); }));
  hangs = false;
  hangs.notify_all();
  ASSERT_TRUE(failure);
  EXPECT_THAT(failure->what(), testing::HasSubstr("does not finish a read"));

  // What was given up has not been taken for a listing, so no frame can be overwritten.
  const auto overlap = [&]() -> Task<bool> {
    const Extent across = Extent::at(kBlockSize, kSize);
    for (bool is_put = false;; co_await sleep(10ms)) {
      const Frame frame = frame_of(key_of(kLog), 7, kPages);
      if (!co_await try_await(log_->put_if_vacant(across, frame), is_put)) co_return is_put;
    }
  };
  EXPECT_FALSE(result_of(overlap()));
  EXPECT_TRUE(result_of(store(1)));
  result_of(log_->sync());
  expect_frame(0);
  expect_frame(1);
}

// A listing that was given up may tell of such a frame at any later time.
TEST_F(Logs, KeepAFrameThatLiesOverOneThatHasGone) {
  const Frame small = frame_of(key_of(kLog), 7, 1);
  const auto at = [&](size_t block) {
    return Extent::at(block * kBlockSize, small.bytes().size());
  };
  log_->put(at(4), small);
  result_of(log_->sync());
  put(0);
  result_of(log_->sync());
  EXPECT_FALSE(result_of(log_->put_if_vacant(at(20), small)));
  EXPECT_TRUE(result_of(log_->put_if_vacant(at(kPages + 1), small)));
  result_of(log_->sync());
  expect_frame(0);
}

TEST_F(Logs, KeepAFrameThatOnlyCannotBeRead) {
  const Frame small = frame_of(key_of(kLog), 7, 1);
  const Extent inside = Extent::at(4 * kBlockSize, small.bytes().size());
  put(0);
  result_of(log_->sync());
  EXPECT_FALSE(result_of(log_->put_if_vacant(inside, small)));
  const auto reopen = [&](int flags) {
    const File other = File::open(path_, flags);
    std::error_code closed;
    for (const Path& open : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (equivalent(open, path_, closed)) dup2(other.descriptor(), std::stoi(open.filename()));
    }
  };
  reopen(O_WRONLY);
  EXPECT_THROW(result_of(log_->put_if_vacant(inside, small)), Error);
  reopen(O_RDWR);
  result_of(log_->sync());
  expect_frame(0);
}

TEST_F(Logs, AreSearchedInShortSteps) {
  for (const size_t number : {0, 1, 5}) put(number);
  restart();
  const LogFile file(path_, LogFile::Mode::kExisting);
  LogFile::Search search{.offset = 0, .end = 64 * kMiB};
  file.find_frames(key_of(kLog), search, now());
  EXPECT_EQ(search.found.size(), 1);
  while (!search.is_over()) file.find_frames(key_of(kLog), search, now());
  ASSERT_EQ(search.found.size(), 3);
  EXPECT_EQ(search.found[2].first, extent(5));
}

TEST_F(Logs, DoNotTakeAPageForAFrame) {
  const Frame forged = frame_of(key_of(kLog + 1), 1, 1);
  std::string pages(as_text(forged.bytes().span()));
  pages.insert(0, kBlockSize - 64 - 3 * sizeof(page::Fingerprint),
               'x');  // so that it starts a block
  pages.resize(3 * kPageSize);
  const Frame frame =
      Frame::make(key_of(kLog), {.fingerprints = {1, 2, 3}}, as_bytes(pages), pages.size());
  log_->put(Extent::at(0, frame.bytes().size()), frame);
  restart();
  damage(path_, {});
  EXPECT_THAT(listed(), testing::IsEmpty());
}

TEST_F(Logs, GiveBackTheSpaceOfFramesThatAreNotNeeded) {
  for (size_t number = 0; number < 20; ++number) put(number);
  result_of(log_->keep_only({extent(3), extent(4), extent(10)}));
  restart();
  EXPECT_THAT(listed(), ElementsAre(3, 4, 10));
  for (const size_t number : {3, 4, 10}) expect_frame(number);
  struct stat status{};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 4 * kSize);
}

TEST_F(Logs, SayThatTheDiskIsFullAndStillServeWhatTheyHold) {
  create_symlink("/dev/full", path_);
  put(0);
  EXPECT_THAT([&] { result_of(log_->sync()); }, Fails(Error::kNoRoom, "No space left"));
  EXPECT_THAT([&] { result_of(log_->wait_for_capacity()); },
              Fails(Error::kNoRoom, "No space left"));
  expect_frame(0);
  result_of(log_->remove());
}

TEST_F(Logs, LeaveTheirVaultNoFreeSpaceWhileTheDiskRefusesAFrame) {
  create_symlink("/dev/full", path_);
  put(0);
  EXPECT_TRUE(result_of(try_await(log_->sync())));
  EXPECT_EQ(vault_.free_bytes(), 0);
  result_of(log_->remove());
  EXPECT_GT(vault_.free_bytes(), 0);
}

TEST_F(Logs, LoseNothingIfTheDiskTakesItLater) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{kSize + kSize / 2, before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  for (size_t number = 0; number < 3; ++number) put(number);
  const auto refusal = result_of(try_await(log_->sync()));
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_TRUE(refusal);

  while (result_of(try_await(log_->wait_for_capacity()))) result_of(sleep(10ms));
  restart();
  for (size_t number = 0; number < 3; ++number) expect_frame(number);
}

TEST_F(Logs, GiveBackSpaceWhileTheDiskRefusesFrames) {
  for (size_t number = 0; number < 4; ++number) put(number);
  result_of(log_->sync());
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit full{4 * kSize, before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full);
  for (size_t number = 4; number < 8; ++number) put(number);
  const auto refusal = result_of(try_await(log_->sync()));
  const auto trimming = result_of(try_await(log_->keep_only({extent(1)})));
  const auto room = result_of(try_await(log_->wait_for_capacity()));
  setrlimit(RLIMIT_FSIZE, &before);

  EXPECT_TRUE(refusal);
  EXPECT_FALSE(trimming);
  EXPECT_FALSE(room);
  restart();
  EXPECT_THAT(listed(), ElementsAre(1));
}

TEST_F(Logs, GiveBackTheirSpaceThoughAReaderOutlivesThem) {
  put(0);
  result_of(log_->sync());
  const File reader = File::open(path_, O_RDONLY);
  result_of(vault_.remove(log_));
  EXPECT_EQ(reader.size(), 0);
}

TEST_F(Logs, AreNeverTrustedAgainAfterAFailedSync) {
  create_symlink("/dev/null", path_);  // takes writes, and cannot be synced
  put(0);
  EXPECT_THAT([&] { result_of(log_->sync()); }, Fails(Error::kFailed, "syncing"));
  EXPECT_THAT([&] { result_of(log_->wait_for_capacity()); }, Fails(Error::kFailed, "syncing"));
}

TEST_F(Logs, SayThatTheirFileWasRemovedAndTakeTheFramesAgain) {
  put(0);
  result_of(log_->sync());
  std::filesystem::remove(path_);
  put(1);
  EXPECT_TRUE(result_of(try_await(log_->sync())));
  EXPECT_THAT([&] { expect_frame(0); }, Fails(Error::kCorrupt, ""));
  EXPECT_TRUE(result_of(try_await(log_->sync({extent(0)}))));
  put(0);
  put(1);
  while (result_of(try_await(log_->wait_for_capacity()))) result_of(sleep(10ms));
  restart();
  EXPECT_THAT(listed(), ElementsAre(0, 1));
}

TEST_F(Logs, DoNotCallAFrameDamagedThatCannotBeReadNow) {
  create_directory(path_);  // it can be opened, and each read fails
  EXPECT_THAT([&] { expect_frame(0); }, Fails(Error::kFailed, "reading"));
  EXPECT_NE(vault_.disk().fault(), "");
  EXPECT_EQ(vault_.free_bytes(), 0);
}

TEST_F(Logs, DoNotComeBackOnceRemoved) {
  put(0);
  result_of(vault_.remove(log_));
  put(1);
  EXPECT_THAT([&] { result_of(log_->sync()); }, Fails(Error::kNotFound, "reclaimed"));
  result_of(sleep(20ms));
  EXPECT_FALSE(exists(path_));
  EXPECT_THAT(vault_.logs(), testing::IsEmpty());
}

TEST_F(Logs, CannotBeNamedOutsideTheVault) {
  for (const char* gang : {"", "../x", "a.b", "a/b"}) EXPECT_THROW(vault_.log(gang, 1), Error);
}

}  // namespace
}  // namespace gangway::vault
