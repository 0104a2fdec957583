#include "agent/compression_trials.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "page/compression.h"
#include "transfer/effort_policy.h"

namespace gangway::agent {
namespace {

using page::SimilarityEncoder;
using Compression = guest::LocalGuest::Compression;

constexpr size_t kPlaces = 128;                 // of a sample
constexpr size_t kPagesForEachPlace = 1024;     // of a large guest's quick sample
constexpr double kMaxDrift = 0.2;               // the error that a plan may have
constexpr size_t kMaxPages = kGiB / kPageSize;  // an encoder forgets bases from further back
constexpr size_t kReadsForEachCompressed = 16;
// A new guest changes most, so the time between its trials doubles up to the limit.
constexpr Duration kFirstInterval = 20s;
constexpr Duration kMaxInterval = 1h;

// Those pages of a run at each of these places that are not zero.
Buffer sample(const guest::Memory& memory, size_t first_place, size_t places, size_t run) {
  const Buffer pages(places * run * kPageSize);
  size_t count = 0;
  for (size_t i = 0; i < places * run; ++i) {
    const PageNumber page = (page::hash_text("", first_place + i / run) + i % run) % memory.pages();
    const MutableBytes to = page::page_at(pages.span(), count);
    guest::read_resident(memory, {&page, 1}, to);
    count += page::tag_of(to.data()) != page::Tag{};
  }
  return pages.slice(0, count * kPageSize);
}

double plain_size(const Buffer& pages) {
  return pages.empty() ? 0 : page::compress(pages, page::Effort::kCore).size();
}

// Real memory gains from more effort even without bases. On other memory a move soon stops trying.
bool repays_effort(const guest::Memory& memory) {
  const Buffer pages = sample(memory, 0, kPlaces, 1);
  const page::DigestTable no_bases(1);
  SimilarityEncoder encoder({no_bases, [](auto, auto) {}}, std::nullopt);
  return encoder.encode(pages.span(), SimilarityEncoder::Level::kThorough).payload.size() <
         (1 - transfer::EffortPolicy::kMinSaving) * plain_size(pages);
}

// Goes through some pages as a move would, but compresses only a few of them.
class SimilarityTrial {
 public:
  SimilarityTrial(const guest::Memory& memory, guest::PageRange range)
      : memory_(memory),
        first_(range.begin),
        table_(range.end - range.begin),
        encoder_({table_, std::bind_front(&SimilarityTrial::read, this)}, std::nullopt) {}

  bool is_done() const { return next_ == table_.size(); }
  double saving() const { return plain_bytes_ > 0 ? 1 - bytes_ / plain_bytes_ : 0; }

  void step() {
    for (size_t i = 0; i < kReadsForEachCompressed; ++i) take_next(/*compress=*/i == 0);
  }

 private:
  void read(std::span<const PageNumber> pages, MutableBytes into) const {
    std::vector<PageNumber> in_guest(pages.begin(), pages.end());
    for (PageNumber& page : in_guest) page += first_;
    guest::read_resident(memory_, in_guest, into);
  }

  void take_next(bool compress) {
    const PageNumber end = std::min(next_ + guest::kPagesInRead, table_.size());
    const std::vector<PageNumber> pages = guest::numbers_in({std::exchange(next_, end), end});
    read(pages, copies_.span());
    std::vector<PageNumber> distinct;
    for (size_t i = 0; i < pages.size(); ++i) {
      const Bytes copy = page::page_at(copies_.span(), i);
      const page::Tag tag = page::tag_of(copy.data());
      if (tag == page::Tag{} || !seen_.insert(tag.low).second) continue;
      if (distinct.size() != i)
        page::copy_page(copy, page::page_at(copies_.span(), distinct.size()));
      table_.set(pages[i], {.tag = tag});
      distinct.push_back(pages[i]);
    }
    const Buffer kept = copies_.slice(0, distinct.size() * kPageSize);
    if (compress && !kept.empty()) {
      plain_bytes_ += plain_size(kept);
      bytes_ += encoder_.encode(kept.span(), SimilarityEncoder::Level::kThorough).payload.size();
    }
    for (size_t i = 0; i < distinct.size(); ++i) {
      encoder_.add_base(distinct[i], SimilarityEncoder::candidate(page::page_at(kept.span(), i)));
    }
  }

  const guest::Memory& memory_;
  const PageNumber first_;
  page::DigestTable table_;  // of tags only; its pages are numbered from first_
  SimilarityEncoder encoder_;
  const Buffer copies_{guest::kPagesInRead * kPageSize};
  absl::flat_hash_set<uint64_t> seen_;
  PageNumber next_ = 0;
  double plain_bytes_ = 0;
  double bytes_ = 0;
};

}  // namespace

QuickSample QuickSample::of(const guest::Memory& memory) {
  const size_t places = std::clamp(memory.pages() / kPagesForEachPlace, kPlaces, 4 * kPlaces);
  const Buffer pages = sample(memory, 0, places, 1);
  if (pages.empty()) return {};
  return {1.0 * pages.size() / (places * kPageSize), plain_size(pages) / pages.size()};
}

bool QuickSample::confirms(const Compression& trial) const {
  return trial.share > 0 && std::abs(size() - trial.sampled_size) <= kMaxDrift * size();
}

Task<Compression> try_compression(const guest::Memory& memory, std::function<bool()> should_stop) {
  if (!co_await background().run([&] { return repays_effort(memory); })) co_return Compression();

  const QuickSample quick = co_await background().run([&] { return QuickSample::of(memory); });
  // Neighbouring pages compress better together than scattered ones, and a move sends them so.
  double bytes = 0, plain_bytes = 0;
  for (size_t place = 0; place < kPlaces && !should_stop(); ++place) {
    co_await background().run([&] {
      const Buffer pages = sample(memory, place, 1, guest::kPagesInRead);
      bytes += pages.size();
      plain_bytes += plain_size(pages);
    });
  }
  const PageNumber count = std::min(memory.pages(), kMaxPages);
  const PageNumber first = random_id() % (memory.pages() - count + 1);
  const auto trial = co_await background().run([&] {
    return std::make_unique<SimilarityTrial>(memory, guest::PageRange{first, first + count});
  });
  while (!trial->is_done() && !should_stop()) co_await background().run([&] { trial->step(); });
  co_return Compression{.share = plain_bytes / std::max(bytes, 1.0),
                        .similarity_saving = trial->saving(),
                        .sampled_size = quick.size()};
}

Task<> keep_trying_compression(const LocalGuests& guests, std::function<bool()> is_draining) {
  for (;; co_await sleep(1s)) {
    for (const auto& local_guest : guests.running()) {
      Compression& known = local_guest->compression;
      bool stopped = false;
      const auto should_stop = [&] { return stopped |= is_draining() || local_guest->retired(); };
      if (should_stop() || now() < known.tried_at + known.interval) continue;
      Compression found;
      // Its process may have gone.
      co_await try_await(try_compression(local_guest->memory(), should_stop), found);
      if (stopped) continue;
      spdlog::debug("compression leaves {:.2f}, and similar pages save {:.2f} of that: guest={}",
                    found.share, found.similarity_saving, local_guest->name());
      // Each trial sees another part of a large guest.
      if (local_guest->pages() > kMaxPages && known.share > 0)
        found.similarity_saving = (found.similarity_saving + known.similarity_saving) / 2;
      found.tried_at = now();
      found.interval = std::clamp(2 * known.interval, kFirstInterval, kMaxInterval);
      known = found;
    }
  }
}

}  // namespace gangway::agent
