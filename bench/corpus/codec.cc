// The bytes and the CPU of each way to compress still images of guests' memory. See README.md.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <zstd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <filesystem>
#include <future>

#include "base/error.h"
#include "page/compression.h"
#include "page/similarity/decoder.h"
#include "page/similarity/encoder.h"

namespace gangway::page {
namespace {

constexpr size_t kPagesInFrame = 256;
constexpr size_t kFramesInFlight = 4;  // a page is no base until this many more have been sent
constexpr size_t kFloorBatchBytes = 256 << 10;
constexpr size_t kSourceHosts = 3;  // the guests are dealt over them, and each is one thread
const Fingerprinter kFingerprinter(1, 8, "");

struct Guest {
  std::string kind;
  MutableBytes memory;
  std::unique_ptr<DigestTable> table;
  std::vector<PageNumber> crossing;  // neither zero, nor in the rack already

  void read(std::span<const PageNumber> pages, MutableBytes into) const {
    for (size_t i = 0; i < pages.size(); ++i)
      copy_page(page_at(memory, pages[i]), page_at(into, i));
  }
};
using Rack = absl::flat_hash_map<Fingerprint, const uint8_t*>;

Guest load_guest(const std::filesystem::path& file, Rack& rack) {
  const size_t size = std::filesystem::file_size(file);
  const int fd = open(file.c_str(), O_RDONLY);
  void* const memory = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, fd, 0);
  if (memory == MAP_FAILED) throw system_error("mapping " + file.string());
  close(fd);
  const std::string name = file.stem();
  Guest guest{.kind = name.substr(0, name.rfind('-')),
              .memory = {static_cast<uint8_t*>(memory), size},
              .table = std::make_unique<DigestTable>(size / kPageSize)};
  const std::vector<Hashes> hashes = hash_pages(guest.memory);
  for (PageNumber page = 0; page < hashes.size(); ++page) {
    guest.table->set(page, hashes[page]);
    if (!hashes[page].digest.is_zero() &&
        rack.emplace(kFingerprinter(hashes[page].digest), page_at(guest.memory, page).data())
            .second) {
      guest.crossing.push_back(page);
    }
  }
  return guest;
}

struct Cost {
  double bytes = 0;
  double encode_seconds = 0;
  double decode_seconds = 0;

  void operator+=(const Cost& other) {
    bytes += other.bytes;
    encode_seconds += other.encode_seconds;
    decode_seconds += other.decode_seconds;
  }
};

auto timed(double& seconds, auto work) {
  const auto thread_seconds = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
  };
  seconds -= thread_seconds();
  auto result = work();
  seconds += thread_seconds();
  return result;
}

// Sends one frame of a guest, and checks that it arrives unchanged.
using Codec = std::function<Cost(const Buffer& pages, std::span<const PageNumber> numbers)>;
struct Scheme {
  std::string name;
  std::function<Codec(const Guest&, const std::shared_ptr<BaseCache>&)> start;
};

Scheme without_bases(std::string name, size_t batch_bytes, std::function<Buffer(Buffer)> pack) {
  const auto codec = [=](const Buffer& pages, std::span<const PageNumber>) {
    Cost cost;
    for (size_t at = 0; at < pages.size(); at += batch_bytes) {
      const Buffer plain = pages.slice(at, std::min(batch_bytes, pages.size() - at));
      const Buffer packed = timed(cost.encode_seconds, [&] { return pack(plain); });
      const Buffer back =
          timed(cost.decode_seconds, [&] { return decompress(packed, plain.size()); });
      GANGWAY_CHECK(as_text(back.span()) == as_text(plain.span()));
      cost.bytes += packed.size();
    }
    return cost;
  };
  return {std::move(name), [=](auto&, auto&) { return Codec(codec); }};
}

Scheme zstd(std::string name, int level, size_t batch_bytes = kPagesInFrame * kPageSize) {
  return without_bases(std::move(name), batch_bytes, [level](const Buffer& plain) {
    return compress_with_prefix(plain.span(), 0, level);
  });
}

class SimilarityCodec {
 public:
  SimilarityCodec(const Guest& guest, const Rack& rack, SimilarityEncoder::Level level,
                  std::optional<SimilarityEncoder::Sharing> sharing, bool bases)
      : guest_(guest),
        rack_(rack),
        level_(level),
        bases_(bases),
        encoder_({*guest.table, std::bind_front(&Guest::read, &guest)}, std::move(sharing)) {}

  Cost send(const Buffer& pages, std::span<const PageNumber> numbers) {
    Cost cost;
    const auto encoded = timed(cost.encode_seconds, [&] {
      auto result = encoder_.encode(pages.span(), level_);
      if (bases_) in_flight_.emplace_back(numbers, std::move(result.candidates));
      if (in_flight_.size() > kFramesInFlight) land_oldest();
      return result;
    });
    const Buffer back = timed(cost.decode_seconds, [&] {
      validate(encoded.layout, numbers.size(), encoded.payload.size(), guest_.table->size());
      return decode_similar(encoded.layout, numbers.size(), encoded.payload.span(),
                            read_bases(encoded.layout).span());
    });
    GANGWAY_CHECK(as_text(back.span()) == as_text(pages.span()));
    cost.bytes = encoded.payload.size() + encoded.layout.ByteSizeLong();
    return cost;
  }

 private:
  void land_oldest() {
    auto& [numbers, candidates] = in_flight_.front();
    for (size_t i = 0; i < numbers.size(); ++i) {
      encoder_.add_base(numbers[i], std::move(candidates[i]));
    }
    in_flight_.pop_front();
  }

  Buffer read_bases(const proto::SimilarPages& layout) const {
    Buffer bases((layout.own_bases_size() + layout.shared_bases_size()) * kPageSize);
    guest_.read({layout.own_bases().data(), layout.own_bases().size() + 0U}, bases.span());
    size_t next = layout.own_bases_size();
    for (const Fingerprint name : layout.shared_bases()) {
      copy_page({rack_.at(name), kPageSize}, page_at(bases.span(), next++));
    }
    return bases;
  }

  const Guest& guest_;
  const Rack& rack_;
  const SimilarityEncoder::Level level_;
  const bool bases_;
  SimilarityEncoder encoder_;
  std::deque<std::pair<std::span<const PageNumber>, std::vector<SimilarityEncoder::Candidate>>>
      in_flight_;
};

enum class Bases { kNone, kOwn, kShared };
Scheme similarity(std::string name, const Rack& rack, SimilarityEncoder::Level level, Bases bases) {
  const auto start = [=, &rack](const Guest& guest, const std::shared_ptr<BaseCache>& cache) {
    std::optional<SimilarityEncoder::Sharing> sharing;
    if (bases == Bases::kShared)
      sharing = {cache, std::make_shared<BaseCache::Holder>(), kFingerprinter};
    const auto codec =
        std::make_shared<SimilarityCodec>(guest, rack, level, sharing, bases != Bases::kNone);
    return Codec(std::bind_front(&SimilarityCodec::send, codec));
  };
  return {std::move(name), start};
}

// Every scheme gets each frame in turn, so that all of them suffer alike on a busy machine.
// Returns the costs by kind of guest, and then by scheme.
using Costs = std::map<std::string, std::vector<Cost>>;
Costs drain_host(const std::vector<Guest>& guests, size_t host,
                 const std::vector<Scheme>& schemes) {
  Costs costs;
  std::vector<std::shared_ptr<BaseCache>> caches(schemes.size());
  for (auto& cache : caches) cache = std::make_shared<BaseCache>();
  for (size_t number = host; number < guests.size(); number += kSourceHosts) {
    const Guest& guest = guests[number];
    std::vector<Codec> codecs;
    codecs.reserve(schemes.size());
    for (size_t s = 0; s < schemes.size(); ++s)
      codecs.push_back(schemes[s].start(guest, caches[s]));
    costs[guest.kind].resize(schemes.size());
    for (std::span rest(guest.crossing); !rest.empty();) {
      const auto numbers = rest.first(std::min(rest.size(), kPagesInFrame));
      rest = rest.subspan(numbers.size());
      const Buffer pages(numbers.size() * kPageSize);
      guest.read(numbers, pages.span());
      for (size_t s = 0; s < schemes.size(); ++s) costs[guest.kind][s] += codecs[s](pages, numbers);
    }
  }
  return costs;
}

// The first scheme is the floor.
void print(const Costs& by_kind, const std::vector<Scheme>& schemes) {
  std::vector<Cost> all(schemes.size());
  fmt::print("{:14}{:>8}{:>8}{:>8}", "", "bytes", "encode", "decode");
  for (const auto& [kind, costs] : by_kind) {
    fmt::print("{:>10}", kind);
    for (size_t s = 0; s < schemes.size(); ++s) all[s] += costs[s];
  }
  const double unit = all[0].encode_seconds + all[0].decode_seconds;
  fmt::print("\n{:14}{:>5.0f} MB{:>14.1f} s", "the floor", all[0].bytes / 1e6, unit);
  for (const auto& [kind, costs] : by_kind) fmt::print("{:>7.0f} MB", costs[0].bytes / 1e6);
  for (size_t s = 1; s < schemes.size(); ++s) {
    fmt::print("\n{:14}{:>8.3f}{:>8.2f}{:>8.2f}", schemes[s].name, all[s].bytes / all[0].bytes,
               all[s].encode_seconds / unit, all[s].decode_seconds / unit);
    for (const auto& [kind, costs] : by_kind) {
      fmt::print("{:>10.3f}", costs[s].bytes / costs[0].bytes);
    }
  }
  fmt::print("\n");
}

void run(const std::vector<std::string>& leaving, const std::vector<std::string>& residents,
         const std::vector<std::string>& chosen) {
  Rack rack;
  std::vector<Guest> guests;
  guests.reserve(leaving.size());
  for (const std::string& file : residents) load_guest(file, rack);
  for (const std::string& file : leaving) guests.push_back(load_guest(file, rack));

  using enum SimilarityEncoder::Level;
  std::vector<Scheme> schemes = {
      without_bases("plain", kPagesInFrame * kPageSize,
                    [](const Buffer& plain) { return compress(plain, Effort::kCore); }),
      zstd("zstd-3", 3),
      zstd("zstd-6", 6),
      zstd("zstd-9", 9),
      similarity("no-bases", rack, kFast, Bases::kNone),
      similarity("own-bases", rack, kFast, Bases::kOwn),
      similarity("fast", rack, kFast, Bases::kShared),
      similarity("thorough", rack, kThorough, Bases::kShared),
  };
  std::erase_if(schemes, [&](const Scheme& scheme) {
    return !chosen.empty() && std::ranges::count(chosen, scheme.name) == 0;
  });
  schemes.insert(schemes.begin(), zstd("floor", 1, kFloorBatchBytes));

  std::vector<std::future<Costs>> hosts;
  hosts.reserve(kSourceHosts);
  for (size_t host = 0; host < kSourceHosts; ++host) {
    hosts.push_back(std::async(drain_host, std::cref(guests), host, std::cref(schemes)));
  }
  Costs by_kind;
  for (auto& host : hosts) {
    for (const auto& [kind, costs] : host.get()) {
      by_kind[kind].resize(schemes.size());
      for (size_t s = 0; s < schemes.size(); ++s) by_kind[kind][s] += costs[s];
    }
  }
  print(by_kind, schemes);
}

}  // namespace
}  // namespace gangway::page

int main(int argc, char** argv) try {
  std::vector<std::string> leaving;
  std::vector<std::string> residents;
  std::vector<std::string> schemes;
  CLI::App app("The bytes and the CPU of each way to compress guests' memory, over the floor's");
  app.add_option("images", leaving, "Raw memory of leaving guests, named KIND-N.raw")->required();
  app.add_option("--residents", residents, "Raw memory of guests in the destination rack");
  app.add_option("--schemes", schemes, "Only these");
  CLI11_PARSE(app, argc, argv);
  gangway::page::run(leaving, residents, schemes);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
