// A real qemu-io changes an image, with its tables in its memory, while the image is copied.
#include "disks/qcow2_map.h"

#include <fcntl.h>

#include <random>

#include "support/scratch.h"

namespace gangway::disks {
namespace {

constexpr uint64_t kDiskBytes = 24 * kMiB, kSector = 512;

bool succeeds(const std::string& command) {
  return std::system((command + " >/dev/null").c_str()) == 0;
}

class Writer {
 public:
  Writer(const Path& image, uint64_t seed) : random_(seed) {
    const std::string fifo = image.string() + ".out";
    ::mkfifo(fifo.c_str(), 0600);
    const std::string command =
        fmt::format("qemu-io -t writeback -d unmap {} >{} 2>&1", image.string(), fifo);
    orders_ = ::popen(command.c_str(), "w");
    answers_.open(fifo);
    await_prompt();
  }

  void order(const std::string& line) {
    fmt::print(orders_, "{}\n", line);
    std::fflush(orders_);
    await_prompt();
  }
  void close() { ::pclose(orders_); }

  void change_something() {
    const uint64_t unit = random_() % 2 == 0 ? kSector : 64 * kKiB;
    const uint64_t bytes = (1 + random_() % 4) * unit;
    // Half of the changes fall on the same few clusters.
    const uint64_t at =
        random_() % ((random_() % 2 == 0 ? kMiB : kDiskBytes - bytes) / unit) * unit;
    const char* kinds[] = {"write -q -P {}", "write -q -P {}", "write -q -P {}",
                           "write -q -z",    "write -q -z -u", "discard -q"};
    const std::string verb =
        fmt::format(fmt::runtime(random_() % 8 == 0 ? "write -q -c -P {}" : kinds[random_() % 6]),
                    1 + random_() % 255);
    order(fmt::format("{} {} {}", verb, at, bytes));
    written.push_back({at, bytes});
    if (random_() % 10 == 0) order("flush");
  }

  Extents written;

 private:
  void await_prompt() {
    for (std::string word; answers_ >> word && word != "qemu-io>";) continue;
  }

  std::mt19937_64 random_;
  FILE* orders_;
  std::ifstream answers_;
};

class Qcow2Copy : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  Qcow2Copy() {
    const auto [options, then] = GetParam();
    scratch_.write("base", std::string(kDiskBytes, 'b'));
    EXPECT_TRUE(succeeds(fmt::format("cd {} && qemu-img create -f qcow2 {} image {} && {}",
                                     (scratch_ / "").string(), options, kDiskBytes, then)));
    file_ = File::open(image_, O_RDONLY);
  }

  void copy(const Extents& extents) {
    const std::string content = read_file(image_);
    copy_.resize(content.size());
    for (const auto [at, bytes] : extents) {
      if (at < content.size()) content.copy(&copy_[at], bytes, at);
    }
  }
  void expect_equal(const Qcow2Map& map) {
    const std::string content = read_file(image_), copy = scratch_.write("copy", copy_);
    for (size_t at = 0; at < content.size(); at += kSector) {
      ASSERT_TRUE(content.compare(at, kSector, copy_, at, kSector) == 0 ||
                  map.has_free_cluster({at, kSector}))
          << at;
    }
    EXPECT_FALSE(map.has_free_cluster({0, kSector}));
    EXPECT_TRUE(succeeds("qemu-img check " + copy));
    EXPECT_TRUE(succeeds(fmt::format("qemu-img compare {} {}", image_.string(), copy)));
  }

  const Scratch scratch_;
  const Path image_ = scratch_ / "image";
  File file_;
  std::string copy_;
};

TEST_P(Qcow2Copy, EqualsItsImageAfterTheLastLook) {
  Writer writer(image_, /*seed=*/std::strlen(GetParam().first));
  const auto change = [&](int count) {
    while (count-- > 0) writer.change_something();
  };
  change(30);
  writer.written.clear();
  Qcow2Map map(file_, image_);
  copy({{0, kGiB}});
  for (int round = 0; round < 12; ++round) {
    change(8);
    const Extents extents = map.look(std::exchange(writer.written, {}), /*is_last=*/false);
    change(round % 3);
    copy(extents);
  }
  writer.close();
  copy(map.look(writer.written, /*is_last=*/true));
  expect_equal(map);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, Qcow2Copy,
    testing::Values(std::pair("", "true"), std::pair("-b base -F raw", "true"),
                    std::pair("-o cluster_size=512,refcount_bits=64", "true"),
                    std::pair("-o cluster_size=2M,refcount_bits=2", "true"),
                    std::pair("-b base -F raw -o extended_l2=on,cluster_size=16K", "true"),
                    std::pair("-o preallocation=metadata,lazy_refcounts=on", "true"),
                    std::pair("-o compat=0.10", "true"),
                    std::pair("-o compression_type=zstd",
                              "qemu-img bitmap --add image a && qemu-img bitmap --add image bb"),
                    std::pair("-o cluster_size=4K",
                              "qemu-io -c 'write 0 2M' image && qemu-img snapshot -c old image")));

class Qcow2Snapshot : public Qcow2Copy {};

TEST_P(Qcow2Snapshot, OneThatComesAndGoesHarmsNoOther) {
  Qcow2Map map(file_, image_);
  ASSERT_TRUE(succeeds("qemu-img snapshot -c brief " + image_.string()));
  copy({{0, kGiB}});
  ASSERT_TRUE(succeeds("qemu-img snapshot -d brief " + image_.string()));
  copy(map.look({}, /*is_last=*/true));
  expect_equal(map);
}

INSTANTIATE_TEST_SUITE_P(Kinds, Qcow2Snapshot,
                         testing::Values(std::pair("",
                                                   "qemu-io -c 'write 0 2M' image && "
                                                   "qemu-img snapshot -c old image")));

class Qcow2Resize : public Qcow2Copy {};

TEST_P(Qcow2Resize, IsRefusedOrFollowedThoughItSetsNoBit) {
  Writer writer(image_, /*seed=*/1);
  writer.order("write -q -P 7 10M 8M");
  writer.order("flush");
  Qcow2Map map(file_, image_);
  copy({{0, kGiB}});
  writer.order("truncate 12M");
  writer.order("flush");
  EXPECT_THAT([&] { map.look({}, /*is_last=*/false); }, Fails(Error::kConflict, "was resized"));
  writer.order("truncate 24M");
  writer.close();
  copy(map.look({}, /*is_last=*/true));
  expect_equal(map);
}

INSTANTIATE_TEST_SUITE_P(Kinds, Qcow2Resize, testing::Values(std::pair("-b base -F raw", "true")));

}  // namespace
}  // namespace gangway::disks
