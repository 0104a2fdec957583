#include "vault/page_reader.h"

#include <map>

namespace gangway::vault {
namespace {

constexpr size_t kFewPages = 32;  // quicker to copy than to hand to another thread
constexpr size_t kPatchHeader = sizeof(Location) + sizeof(page::BlockMask);

// Blocks of one page that have yet to be found.
struct Want {
  Location at;
  uint32_t index;  // of the page, among those being read
  page::BlockMask blocks;
  uint8_t depth = 0;  // how many patches have been gone through
};

struct StoredPatch : Patch {
  Bytes bytes;
};

Error malformed_patches() { return Error(Error::kCorrupt, "a frame of patches is malformed"); }

std::vector<StoredPatch> read_patches(const Frame::Contents& frame) {
  const Buffer headers = patch_headers_of(frame);
  Bytes rest = frame.plain.span().subspan(headers.size());
  std::vector<StoredPatch> patches;
  for (const Patch& patch : read_patch_headers(headers.span(), frame.pages)) {
    const size_t size = page::size_of(patch.blocks);
    if (size > rest.size()) throw malformed_patches();
    patches.push_back({patch, rest.first(size)});
    rest = rest.subspan(size);
  }
  return patches;
}

// Copies what this frame has, and returns what is still wanted from earlier ones.
std::vector<Want> serve(const Frame::Contents& frame, std::span<const Want> wants,
                        MutableBytes into) {
  const bool whole = frame.kind == Kind::kPages;
  const auto patches =
      frame.kind == Kind::kPatches ? read_patches(frame) : std::vector<StoredPatch>();
  std::vector<Want> left;
  for (const auto [at, index, blocks, depth] : wants) {
    if (at.slot() >= (whole ? frame.pages : patches.size())) {
      throw Error(Error::kCorrupt, "a frame lacks a page that should be in it");
    }
    const StoredPatch stored =
        whole ? StoredPatch{{}, page::page_at(frame.plain.span(), at.slot())} : patches[at.slot()];
    page::apply_blocks(stored.bytes, stored.blocks, page::page_at(into, index), blocks);
    const page::BlockMask missing = blocks & ~stored.blocks;
    if (missing == 0) continue;
    if (!stored.base || stored.base.frame().offset() >= at.frame().offset()) {
      throw Error(Error::kCorrupt, "a patch has no earlier page as its base");
    }
    if (depth == kMaxPatchesOnPage) throw Error(Error::kCorrupt, "a page has too many patches");
    left.push_back({stored.base, index, missing, static_cast<uint8_t>(depth + 1)});
  }
  return left;
}

}  // namespace

Buffer write_patches(std::span<const Patch> patches, Bytes pages) {
  std::string plain(patches.size() * kPatchHeader, '\0');
  for (size_t i = 0; i < patches.size(); ++i) {
    auto* header = reinterpret_cast<uint8_t*>(&plain[i * kPatchHeader]);
    store_at(header, patches[i].base);
    store_at(header + sizeof(Location), patches[i].blocks);
    page::append_blocks(pages.subspan(i * kPageSize, kPageSize), patches[i].blocks, plain);
  }
  return Buffer::copy_of(as_bytes(plain));
}

Buffer patch_headers_of(const Frame::Contents& frame) {
  if (frame.plain.size() < frame.pages * kPatchHeader) throw malformed_patches();
  return frame.plain.slice(0, frame.pages * kPatchHeader);
}

std::vector<Patch> read_patch_headers(Bytes headers, size_t pages) {
  if (headers.size() != pages * kPatchHeader) throw malformed_patches();
  std::vector<Patch> patches(pages);
  for (size_t i = 0; i < pages; ++i) {
    const uint8_t* header = &headers[i * kPatchHeader];
    patches[i] = {load<Location>(header), load<page::BlockMask>(header + sizeof(Location))};
  }
  return patches;
}

void move_bases(MutableBytes plain, size_t pages, const std::function<Extent(Extent)>& new_place) {
  for (size_t i = 0; i < pages; ++i) {
    uint8_t* const header = &plain[i * kPatchHeader];
    if (const auto base = load<Location>(header))
      store_at(header, Location::in(new_place(base.frame()), base.slot()));
  }
}

Task<> read_pages(std::span<const Location> locations, MutableBytes into, ContentsSource source,
                  Priority priority) {
  std::map<Extent, std::vector<Want>, std::greater<>> wanted;
  const auto sort_by_frame = [&] {
    for (uint32_t i = 0; i < locations.size(); ++i) {
      if (locations[i]) wanted[locations[i].frame()].push_back({locations[i], i, page::kAllBlocks});
    }
  };
  if (locations.size() > kMaxPagesInFrame) {
    co_await compute().run(sort_by_frame, priority);
  } else {
    sort_by_frame();
  }

  const auto read_last = [&]() -> Task<> {
    const auto last = wanted.extract(wanted.begin());
    const Frame::Contents frame = co_await source(last.key());
    const auto copy = [&] { return serve(frame, last.mapped(), into); };
    const auto left =
        last.mapped().size() <= kFewPages ? copy() : co_await compute().run(copy, priority);
    for (const Want& want : left) wanted[want.at.frame()].push_back(want);
  };
  std::optional<Error> failure;
  const auto lane = [&]() -> Task<> {
    while (!wanted.empty()) {
      auto error = co_await try_await(read_last());
      if (!failure) failure = std::move(error);
    }
  };
  TaskGroup lanes;
  for (size_t i = 0; i < kFramesAtOnce && !wanted.empty(); ++i) lanes.start(lane());
  co_await lanes.join();
  if (failure) throw Error(*failure);
}

}  // namespace gangway::vault
