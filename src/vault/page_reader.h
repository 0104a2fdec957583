// Reads pages from their locations in a log, whether they are stored whole or as patches.
#pragma once

#include "base/pool.h"
#include "page/delta.h"
#include "vault/frame.h"

namespace gangway::vault {

constexpr size_t kFramesAtOnce = 8;       // that one reader has in flight
constexpr uint8_t kMaxPatchesOnPage = 8;  // each is one more frame to read

// A page that is stored as the blocks in which it differs from an earlier page of the same log.
struct Patch {
  Location base;  // nowhere, if it has all the blocks
  page::BlockMask blocks = page::kAllBlocks;
};

// What a frame of Kind::kPatches holds for these pages. Any thread.
Buffer write_patches(std::span<const Patch> patches, Bytes pages);
// The part of such a frame that is not its pages' bytes, and its meaning. Both throw
// Error::kCorrupt.
Buffer patch_headers_of(const Frame::Contents& frame);
std::vector<Patch> read_patch_headers(Bytes headers, size_t pages);
// Changes such a frame's plain bytes, for bases whose frames have moved.
void move_bases(MutableBytes plain, size_t pages, const std::function<Extent(Extent)>& new_place);

using ContentsSource = std::function<Task<Frame::Contents>(Extent)>;

// Fills `into` with a page for each location, and leaves alone those that are nowhere. It goes from
// the end of the log to its start, so a frame is seldom read twice. It reads all that it can before
// it throws Error::kCorrupt, or what the source threw. Loop only.
Task<> read_pages(std::span<const Location> locations, MutableBytes into, ContentsSource source,
                  Priority priority);

}  // namespace gangway::vault
