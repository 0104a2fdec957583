#include "vault/image.h"

#include <algorithm>

#include "base/pool.h"
#include "page/digest_table.h"

namespace gangway::vault {
namespace {

Task<Buffer> read_checked(const Image::FrameSource& source, Extent extent, Kind kind,
                          const std::string& digest) {
  const Buffer plain = (co_await source(extent)).unpack(kind);
  if (digest_of(as_text(plain.span())) == digest) co_return plain;
  throw Error(Error::kCorrupt, "an image's manifest or map is not the one that was committed");
}

}  // namespace

std::string digest_of(std::string_view plain) {
  return std::string(as_text(page::sha256(as_bytes(plain)).bytes));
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
    for (size_t at = 0; at + kMapEntrySize <= map.size(); at += kMapEntrySize) {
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
  return [this](Extent extent) -> Task<Frame::Contents> {
    if (!frames_.contains(extent))
      throw Error(Error::kCorrupt, "a patch's base is in a frame that the image does not list");
    const Frame frame = co_await source_(extent);
    co_return co_await compute().run([&] { return frame.unpack(); });
  };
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

Task<bool> Image::has_root(std::string root) const {
  page::DigestTable table(pages());
  co_await visit_pages([&](std::span<const PageNumber> some, Bytes content) {
    const auto hashes = page::hash_pages(content);
    for (size_t i = 0; i < some.size(); ++i) table.set(some[i], hashes[i]);
  });
  co_return co_await table.has_stored_root(std::move(root), page::sha256(as_bytes(device_state())));
}

}  // namespace gangway::vault
