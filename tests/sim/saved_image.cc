#include "sim/saved_image.h"

#include "proto/vault.pb.h"
#include "sim/fakes/disk.h"

namespace gangway::sim {

std::optional<GuestState> saved_image(const Machine& machine, const proto::Image& image,
                                      std::set<vault::Extent>* needed) {
  const std::string log = synced_content(machine.data_dir() / "vault" /
                                         fmt::format("{}.{:016x}.log", image.gang(), image.log()));
  const vault::LogKey key{image.log(), vault::Cipher::fastest(image.key())};
  std::map<vault::Extent, vault::Frame::Contents> frames;
  const auto contents = [&](vault::Extent extent) -> const vault::Frame::Contents& {
    if (extent.end() > log.size()) throw Error(Error::kCorrupt, "the log is too short");
    if (!frames.contains(extent)) {
      const Buffer bytes = Buffer::copy_of(as_bytes(log).subspan(extent.offset(), extent.size()));
      frames[extent] = vault::Frame::unpack(key, bytes);
    }
    return frames[extent];
  };
  const auto read = [&](vault::Extent extent, vault::Kind kind) {
    if (contents(extent).kind != kind) throw Error(Error::kCorrupt, "the wrong kind of frame");
    return as_text(contents(extent).plain.span());
  };
  // As docs/vault.md has it, and not by the code that ships.
  const std::function<std::string(vault::Location)> page_at = [&](vault::Location at) {
    const vault::Frame::Contents& frame = contents(at.frame());
    if (frame.kind != vault::Kind::kPatches) {
      return std::string(
          read(at.frame(), vault::Kind::kPages).substr(at.slot() * kPageSize, kPageSize));
    }
    note("an image had a patch");
    const auto mask_of = [&](size_t slot) {
      return load<uint16_t>(frame.plain.data() + 10 * slot + 8);
    };
    size_t next = 10 * frame.pages;
    for (size_t slot = 0; slot < at.slot(); ++slot) next += 256 * std::popcount(mask_of(slot));
    const auto base = load<vault::Location>(frame.plain.data() + 10 * at.slot());
    std::string page = base ? page_at(base) : std::string(kPageSize, '?');
    for (size_t block = 0; block < 16; ++block) {
      if ((mask_of(at.slot()) >> block & 1) == 0) continue;
      page.replace(256 * block, 256, as_text(frame.plain.span()).substr(next, 256));
      next += 256;
    }
    return page;
  };
  try {
    proto::Manifest manifest;
    require(manifest.ParseFromString(std::string(read({image.manifest()}, vault::Kind::kManifest))),
            "a manifest is unreadable");
    std::map<PageNumber, vault::Location> locations;
    for (const uint64_t extent : manifest.maps()) {
      for (Bytes map = as_bytes(read({extent}, vault::Kind::kMap)); !map.empty();
           map = map.subspan(sizeof(PageNumber) + sizeof(vault::Location))) {
        locations[load<PageNumber>(map.data())] = load<vault::Location>(&map[sizeof(PageNumber)]);
      }
    }
    GuestState state{std::string(manifest.pages() * kPageSize, 0), manifest.device_state()};
    for (const auto [page, at] : locations) {
      if (at) state.memory.replace(page * kPageSize, kPageSize, page_at(at));
    }
    if (needed != nullptr) {
      for (const auto& [extent, contents] : frames) needed->insert(extent);
      for (const uint64_t extent : manifest.bases()) needed->insert({extent});
    }
    return state;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace gangway::sim
