#include "vault/image.h"

#include <algorithm>

#include "base/pool.h"
#include "page/compression.h"
#include "page/digest_table.h"

namespace gangway::vault {
namespace {

constexpr size_t kEntrySize = sizeof(PageNumber) + sizeof(Location);
constexpr size_t kEntriesInMap = 16384;

ContentsSource unpacking(Image::FrameSource source, Priority priority) {
  return [source = std::move(source), priority](Extent extent) -> Task<Frame::Contents> {
    const Frame frame = co_await source(extent);
    co_return co_await compute().run([&] { return frame.unpack(); }, priority);
  };
}

std::string digest_of(std::string_view plain) {
  return std::string(as_text(page::sha256(as_bytes(plain)).bytes));
}

Task<Buffer> read_checked(const Image::FrameSource& source, Extent extent, Kind kind,
                          const std::string& digest) {
  const Buffer plain = (co_await source(extent)).unpack(kind);
  if (digest_of(as_text(plain.span())) == digest) co_return plain;
  throw Error(Error::kCorrupt, "an image's manifest or map is not the one that was committed");
}

}  // namespace

ImageBuilder::ImageBuilder(std::shared_ptr<Writer> writer, size_t pages)
    : writer_(std::move(writer)), locations_(pages), depths_(pages) {
  manifest_.set_pages(pages);
}

void ImageBuilder::set(PageNumber page, Location location) {
  locations_[page] = location;
  depths_[page] = 0;
  if (location.frame() != last_frame_) frames_.insert((last_frame_ = location.frame()).bits);
  std::array<uint8_t, kEntrySize> entry{};
  store_at(entry.data(), page);
  store_at(entry.data() + sizeof page, location);
  next_map_ += as_text(entry);
  if (next_map_.size() >= kEntriesInMap * kEntrySize) write_map();
}

Patch ImageBuilder::patch_for(PageNumber page, page::BlockMask blocks) const {
  const Location base = locations_[page];
  if (!base || blocks == page::kAllBlocks || depths_[page] >= kMaxPatchesOnPage) return {};
  return {base, blocks};
}

void ImageBuilder::set(PageNumber page, Location location, const Patch& patch) {
  const uint8_t depth = depths_[page];
  set(page, location);
  if (!patch.base) return;
  depths_[page] = depth + 1;
  if (bases_.insert(patch.base.frame().bits).second) manifest_.add_bases(patch.base.frame().bits);
}

Task<> ImageBuilder::read(PageNumber page, MutableBytes into) const {
  co_await read_pages(std::span(locations_).subspan(page, 1), into,
                      unpacking(Image::frames_of(writer_->log()), Priority::kUrgent),
                      Priority::kUrgent);
}

void ImageBuilder::write_map() {
  if (next_map_.empty()) return;
  manifest_.add_maps(append(Kind::kMap, next_map_).bits);
  manifest_.add_map_digests(digest_of(next_map_));
  next_map_.clear();
}

Extent ImageBuilder::append(Kind kind, std::string_view plain) {
  const Buffer packed = page::compress(Buffer::copy_of(as_bytes(plain)), page::Effort::kQuick);
  const Extent extent = writer_->append(
      Frame::make(writer_->log()->key(), {.kind = kind}, packed.span(), plain.size()));
  frames_.insert(extent.bits);
  return extent;
}

Task<> ImageBuilder::prepare() {
  write_map();
  co_await writer_->log()->flushed();
  co_await writer_->replicas();
  check_nothing_lost();
}

Task<proto::Image> ImageBuilder::finish(std::string device_state) {
  write_map();
  proto::Image image;
  image.set_device_state_digest(digest_of(device_state));
  manifest_.set_device_state(std::move(device_state));
  image.set_gang(writer_->log()->gang());
  image.set_memory_bytes(locations_.size() * kPageSize);
  image.set_log(writer_->log()->id());
  const std::string manifest = manifest_.SerializeAsString();
  manifest_frame_ = append(Kind::kManifest, manifest);
  image.set_manifest(manifest_frame_.bits);
  image.set_manifest_digest(digest_of(manifest));
  for (std::string& host : co_await writer_->replicas()) image.add_wanted(std::move(host));
  check_nothing_lost();
  co_return image;
}

Task<std::vector<std::string>> ImageBuilder::sync() {
  std::vector<std::string> hosts{writer_->host()};
  const auto sync_all = [&]() -> Task<> { hosts = co_await writer_->sync(); };
  if (co_await try_await(sync_all())) co_await writer_->log()->sync();
  check_nothing_lost();
  co_return hosts;
}

std::vector<Log::Write> ImageBuilder::unwritten() const {
  std::vector<Log::Write> frames;
  std::ranges::copy_if(
      writer_->log()->queue(), std::back_inserter(frames),
      [&](const Log::Write& write) { return frames_.contains(write.extent.bits); });
  return frames;
}

void ImageBuilder::check_nothing_lost() const {
  const std::set<Extent>& lost = writer_->lost();
  if (lost.empty()) return;
  const auto is_lost = [&](uint64_t extent) { return lost.contains({extent}); };
  if (std::ranges::any_of(locations_, [&](Location at) { return lost.contains(at.frame()); }) ||
      std::ranges::any_of(manifest_.maps(), is_lost) ||
      std::ranges::any_of(manifest_.bases(), is_lost) || lost.contains(manifest_frame_)) {
    throw Error(Error::kCorrupt, "stored pages were damaged while the vault had no mirror");
  }
}

Image::FrameSource Image::frames_of(std::shared_ptr<Log> log) {
  return [log = std::move(log)](Extent extent) { return log->read(extent); };
}

Task<proto::Manifest> Image::read_manifest(proto::Image image, FrameSource source) {
  const Buffer plain =
      co_await read_checked(source, {image.manifest()}, Kind::kManifest, image.manifest_digest());
  proto::Manifest manifest;
  if (!manifest.ParseFromArray(plain.data(), plain.size()) ||
      manifest.map_digests_size() != manifest.maps_size() ||
      manifest.pages() > image.memory_bytes() / kPageSize) {
    throw Error(Error::kCorrupt, "an image's manifest is malformed");
  }
  co_return manifest;
}

Task<Image> Image::open(proto::Image image, FrameSource source) {
  Image opened;
  opened.manifest_ = co_await read_manifest(image, source);
  opened.frames_.insert({image.manifest()});
  for (const uint64_t extent : opened.manifest_.bases()) opened.frames_.insert({extent});
  opened.locations_.resize(opened.manifest_.pages());
  for (int i = 0; i < opened.manifest_.maps_size(); ++i) {
    const Extent extent{opened.manifest_.maps(i)};
    opened.frames_.insert(extent);
    const Buffer map =
        co_await read_checked(source, extent, Kind::kMap, opened.manifest_.map_digests(i));
    for (size_t at = 0; at + kEntrySize <= map.size(); at += kEntrySize) {
      const auto page = load<PageNumber>(map.data() + at);
      if (page >= opened.pages()) throw Error(Error::kCorrupt, "an image's map is malformed");
      opened.locations_[page] = load<Location>(map.data() + at + sizeof page);
    }
  }
  co_await compute().run([&] {
    Extent last;
    for (const Location location : opened.locations_) {
      if (location && location.frame() != last) opened.frames_.insert(last = location.frame());
    }
  });
  opened.source_ = std::move(source);
  co_return opened;
}

// A forged patch could name any frame as its base, and so make the image seem lost.
ContentsSource Image::contents() const {
  const auto own_frames = [this](Extent extent) {
    if (!frames_.contains(extent))
      throw Error(Error::kCorrupt, "a patch's base is in a frame that the image does not list");
    return source_(extent);
  };
  return unpacking(own_frames, Priority::kNormal);
}

Task<> Image::read(PageNumber first, MutableBytes into) const {
  GANGWAY_CHECK(first + into.size() / kPageSize <= pages());
  co_await read_pages(std::span(locations_).subspan(first, into.size() / kPageSize), into,
                      contents(), Priority::kNormal);
}

// Pages are taken in the order of the log, so that a frame is seldom read twice.
Task<> Image::visit_pages(Visitor visit) const {
  constexpr size_t kPagesAtOnce = 8 * kMaxPagesInFrame;
  std::vector<PageNumber> order;
  co_await compute().run([&] {
    for (PageNumber page = 0; page < pages(); ++page) {
      if (locations_[page]) order.push_back(page);
    }
    std::ranges::sort(order, {}, [&](PageNumber page) { return locations_[page]; });
  });
  for (size_t first = 0; first < order.size(); first += kPagesAtOnce) {
    const auto some = std::span(order).subspan(first, std::min(kPagesAtOnce, order.size() - first));
    std::vector<Location> locations;
    for (const PageNumber page : some) locations.push_back(locations_[page]);
    const Buffer bytes(some.size() * kPageSize);
    co_await read_pages(locations, bytes.span(), contents(), Priority::kNormal);
    co_await compute().run([&] { visit(some, bytes.span()); });
  }
}

Task<page::Digest> Image::root() const {
  page::DigestTable table(pages());
  co_await visit_pages([&](std::span<const PageNumber> some, Bytes content) {
    const auto hashes = page::hash_pages(content);
    for (size_t i = 0; i < some.size(); ++i) table.set(some[i], hashes[i]);
  });
  co_return co_await table.root(as_bytes(device_state()), Priority::kNormal);
}

}  // namespace gangway::vault
