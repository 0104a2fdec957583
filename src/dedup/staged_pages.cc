#include "dedup/staged_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "page/compression.h"

namespace gangway::dedup {
namespace {

// A page that another guest brought costs the whole of its frame, so frames are short.
// journal/staging.md has the measurements.
constexpr size_t kPagesInFrame = 16;

// What one read wants of one log.
struct Wanted {
  std::vector<std::pair<vault::Location, uint32_t>> pages;  // with their places in the result
  std::vector<vault::Extent> extents;
  std::vector<Buffer> frames;  // empty if they could not be read
  vault::LogKey key;
};

// A page that cannot be had becomes zeros, and so fails its check as any damaged one does.
void unpack(const Wanted& wanted, MutableBytes into) {
  auto next = wanted.pages.begin();
  for (size_t i = 0; i < wanted.extents.size(); ++i) {
    Buffer plain;
    try {
      if (i < wanted.frames.size())
        plain = vault::Frame::unpack(wanted.key, wanted.frames[i]).plain;
    } catch (const Error& error) {
      spdlog::debug("reading staged pages: {}", error.what());
    }
    for (; next != wanted.pages.end() && next->first.frame() == wanted.extents[i]; ++next) {
      const MutableBytes page = page::page_at(into, next->second);
      if (next->first.slot() < plain.size() / kPageSize) {
        page::copy_page(page::page_at(plain.span(), next->first.slot()), page);
      } else {
        std::ranges::fill(page, 0);
      }
    }
  }
}

}  // namespace

std::vector<StagedPages::Frame> StagedPages::pack(const vault::LogKey& key,
                                                  std::span<const page::Fingerprint> fingerprints,
                                                  const Buffer& pages) {
  std::vector<Frame> frames;
  for (size_t first = 0; first < fingerprints.size(); first += kPagesInFrame) {
    const auto some =
        fingerprints.subspan(first, std::min(kPagesInFrame, fingerprints.size() - first));
    const Buffer plain = pages.slice(first * kPageSize, some.size() * kPageSize);
    const Buffer packed = page::compress(plain, page::Effort::kCore);
    const vault::Frame::Label label{.fingerprints = {some.begin(), some.end()}};
    frames.push_back({vault::Frame::make(key, label, packed.span(), plain.size()),
                      share_fingerprints(label.fingerprints)});
  }
  return frames;
}

std::shared_ptr<vault::Log> StagedPages::open_log(
    const std::function<std::shared_ptr<vault::Log>()>& make) {
  if (!open_ || open_->is_removed()) {
    logs_.emplace_back(open_ = make());
    end_ = 0;
  }
  return open_;
}

void StagedPages::append(const std::shared_ptr<vault::Log>& log, const Frame& frame) {
  if (log->is_removed()) return;
  GANGWAY_CHECK(log == open_);
  const auto extent = vault::Extent::at(end_, frame.frame.bytes().size());
  end_ = extent.end();
  log->put(extent, frame.frame);
  add(log, extent, frame.fingerprints);
}

void StagedPages::add(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                      SharedFingerprints fingerprints) {
  const auto known =
      std::ranges::find_if(logs_, [&](const LogIndex& each) { return &each.log() == log.get(); });
  (known != logs_.end() ? *known : logs_.emplace_back(log))
      .add(extent, vault::Kind::kPages, std::move(fingerprints));
}

void StagedPages::prefetch(page::Fingerprint fingerprint) const {
  for (const LogIndex& index : logs_) index.prefetch(fingerprint);
}

std::pair<vault::Log*, vault::Location> StagedPages::locate(page::Fingerprint fingerprint) const {
  for (const LogIndex& index : logs_) {
    if (index.log().is_removed()) continue;
    if (const auto entry = index.find(fingerprint)) return {&index.log(), index.location(*entry)};
  }
  return {};
}

void StagedPages::list(size_t shard, proto::ShardContents& into) const {
  for (const LogIndex& index : logs_) {
    if (!index.log().is_removed()) index.list(shard, into);
  }
}

Task<VerifiedPages> StagedPages::read(std::span<const page::Fingerprint> fingerprints,
                                      IndexList which, const page::Fingerprinter& fingerprinter,
                                      Priority priority) {
  std::map<vault::Log*, Wanted> by_log;
  IndexList known;
  for (const uint32_t i : which) {
    const auto [log, location] = locate(fingerprints[i]);
    if (!location) continue;
    by_log[log].pages.emplace_back(location, known.size());
    known.push_back(i);
  }
  for (auto& [log, wanted] : by_log) {
    std::ranges::sort(wanted.pages);
    for (const auto& [location, place] : wanted.pages) {
      if (wanted.extents.empty() || wanted.extents.back() != location.frame())
        wanted.extents.push_back(location.frame());
    }
    wanted.key = log->key();
    if (const auto error =
            co_await try_await(log->read_many(wanted.extents, priority), wanted.frames)) {
      spdlog::warn("reading {} staged pages: {}", wanted.pages.size(), error->what());
    }
  }
  const auto unpack_and_hash = [&] {
    const Buffer bytes(known.size() * kPageSize);
    for (const auto& [log, wanted] : by_log) unpack(wanted, bytes.span());
    return VerifiedPages::verify(bytes, known, fingerprints, fingerprinter);
  };
  VerifiedPages pages = co_await compute().run(unpack_and_hash, priority);
  if (pages.size() == known.size()) co_return pages;

  if (!std::exchange(found_damage_, true))
    spdlog::warn("some staged pages are damaged (drain={})", logs_.front().log().gang());
  for (const uint32_t i : known) {
    if (std::ranges::count(pages.which, i) != 0) continue;
    for (LogIndex& index : logs_) index.erase(fingerprints[i]);
  }
  co_return pages;
}

bool StagedPages::has_lost_some() const {
  const auto is_erased = [](const LogIndex& index) { return index.log().is_removed(); };
  return found_damage_ || std::ranges::any_of(logs_, is_erased);
}

std::shared_ptr<StagedPages::Layout> StagedPages::layout(const Owner& guest, size_t pages) {
  std::shared_ptr<Layout>& known = layouts_[guest];
  if (!known || known->size() != pages) known = std::make_shared<Layout>(pages);
  return known;
}

std::shared_ptr<const StagedPages::Layout> StagedPages::find_layout(const Owner& guest) const {
  const auto found = layouts_.find(guest);
  return found != layouts_.end() ? found->second : nullptr;
}

}  // namespace gangway::dedup
