#include "replication/image_builder.h"

#include <algorithm>

#include "page/compression.h"

namespace gangway::replication {

constexpr size_t kEntriesInMap = 16384;

ImageBuilder::ImageBuilder(std::shared_ptr<Writer> writer, size_t pages)
    : writer_(std::move(writer)), map_(pages) {
  manifest_.set_pages(pages);
}

void ImageBuilder::set(PageNumber page, Location location, const Patch& patch) {
  map_.set(page, location, patch);
  if (patch.base && bases_.insert(patch.base.frame().bits).second)
    manifest_.add_bases(patch.base.frame().bits);
  if (location.frame() != last_frame_) frames_.insert((last_frame_ = location.frame()).bits);
  std::array<uint8_t, vault::kMapEntrySize> entry{};
  store_at(entry.data(), page);
  store_at(entry.data() + sizeof page, location);
  next_map_ += as_text(entry);
  if (next_map_.size() >= kEntriesInMap * vault::kMapEntrySize) write_map();
}

Task<> ImageBuilder::read(PageNumber page, MutableBytes into) const {
  const auto unpack = [&](Extent extent) {
    return writer_->log()->unpack(extent, Priority::kUrgent);
  };
  co_await read_pages(map_.locations().subspan(page, 1), into, unpack, Priority::kUrgent);
}

void ImageBuilder::write_map() {
  check_on_loop();
  if (next_map_.empty()) return;
  manifest_.add_maps(append(Kind::kMap, next_map_).bits);
  manifest_.add_map_digests(vault::digest_of(next_map_));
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
  image.set_device_state_digest(vault::digest_of(device_state));
  manifest_.set_device_state(std::move(device_state));
  image.set_gang(writer_->log()->gang());
  image.set_memory_bytes(map_.locations().size() * kPageSize);
  image.set_log(writer_->log()->id());
  const std::string manifest = manifest_.SerializeAsString();
  manifest_frame_ = append(Kind::kManifest, manifest);
  image.set_manifest(manifest_frame_.bits);
  image.set_manifest_digest(vault::digest_of(manifest));
  for (std::string& host : co_await writer_->replicas()) image.add_wanted(std::move(host));
  check_nothing_lost();
  co_return image;
}

Task<std::vector<std::string>> ImageBuilder::sync() {
  std::vector<std::string> hosts{writer_->host()};
  if (co_await try_await(writer_->sync(), hosts)) co_await writer_->log()->sync();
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
  if (std::ranges::any_of(map_.locations(),
                          [&](Location at) { return lost.contains(at.frame()); }) ||
      std::ranges::any_of(manifest_.maps(), is_lost) ||
      std::ranges::any_of(manifest_.bases(), is_lost) || lost.contains(manifest_frame_)) {
    throw Error(Error::kCorrupt, "stored pages were damaged while the vault had no mirror");
  }
}

}  // namespace gangway::replication
