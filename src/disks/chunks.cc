#include "disks/chunks.h"

#include <algorithm>

namespace gangway::disks {

const page::Digest ChunkTable::kUnknown{{1}};

Ranges chunks_touched_by(Extents extents, uint64_t file_size) {
  std::ranges::sort(extents, {}, &Extent::offset);
  Ranges ranges;
  for (const auto& [offset, bytes] : extents) {
    if (bytes == 0 || offset >= file_size) continue;
    const Range range{offset / kChunkBytes,
                      chunks_for(offset + std::min(bytes, file_size - offset))};
    if (ranges.empty() || ranges.back().end < range.first) ranges.push_back(range);
    ranges.back().end = std::max(ranges.back().end, range.end);
  }
  return ranges;
}

Extents extents_of(const Ranges& ranges) {
  Extents extents;
  for (const auto& [first, end] : ranges)
    extents.push_back({first * kChunkBytes, (end - first) * kChunkBytes});
  return extents;
}

Ranges without(const Ranges& all, const Ranges& some) {
  Ranges rest;
  auto next = some.begin();
  for (Range range : all) {
    for (; next != some.end() && next->first < range.end; ++next) {
      if (next->first > range.first) rest.push_back({range.first, next->first});
      range.first = std::max(range.first, next->end);
      if (next->end > range.end) break;
    }
    if (range.first < range.end) rest.push_back(range);
  }
  return rest;
}

std::vector<ChunkHashes> hash_chunks(Bytes chunks) {
  const std::vector<page::Hashes> pages = page::hash_pages(chunks);
  std::vector<ChunkHashes> all(pages.size() / kBlocksInChunk);
  auto page = pages.begin();
  for (ChunkHashes& chunk : all) {
    for (page::Digest& block : chunk.blocks) block = page++->digest;
    if (chunk.blocks != BlockDigests{}) chunk.digest = page::sha256(bytes_of(chunk.blocks));
  }
  return all;
}

uint64_t signature_of(const page::Digest& block, uint64_t salt) {
  return page::hash_text(as_text(block.bytes), salt);
}

uint64_t proof_of_digest(const page::Digest& chunk, std::string_view asker,
                         std::string_view holder) {
  const std::string text =
      std::string(as_text(chunk.bytes)).append(asker).append(" ").append(holder);
  return load<uint64_t>(page::sha256(as_bytes(text)).bytes.data());
}

page::Digest ChunkTable::at(uint64_t chunk) const {
  const auto group = groups_.find(chunk / kChunksInGroup);
  return group == groups_.end() ? page::Digest() : group->second.digests[chunk % kChunksInGroup];
}

void ChunkTable::set(uint64_t chunk, const page::Digest& digest) {
  const page::Digest before = at(chunk);
  if (before == digest) return;
  Group& group = groups_[chunk / kChunksInGroup];
  group.digests[chunk % kChunksInGroup] = digest;
  group.hash = {};
  if (before == kUnknown) --unknown_;
  if (digest == kUnknown) ++unknown_;
  if (before.is_zero()) ++group.nonzero;
  if (digest.is_zero() && --group.nonzero == 0) groups_.erase(chunk / kChunksInGroup);
}

void ChunkTable::erase(Range range) {
  for (const auto& [first, end] : nonzero_in(range)) {
    for (uint64_t chunk = first; chunk < end; ++chunk) set(chunk, {});
  }
}

void ChunkTable::truncate(uint64_t file_size) {
  erase({file_size / kChunkBytes, UINT64_MAX});
  if (file_size % kChunkBytes != 0) set(file_size / kChunkBytes, kUnknown);
}

Ranges ChunkTable::differences_from(const ChunkTable& other) const {
  Extents found;
  for (const ChunkTable* each : {this, &other}) {
    for (const auto& [first, end] : each->nonzero_in({0, UINT64_MAX})) {
      for (uint64_t chunk = first; chunk < end; ++chunk) {
        if (at(chunk) != other.at(chunk)) found.push_back({chunk * kChunkBytes, kChunkBytes});
      }
    }
  }
  return chunks_touched_by(std::move(found), kLargestFile);
}

Ranges ChunkTable::nonzero_in(Range range) const {
  Ranges found;
  for (auto group = groups_.lower_bound(range.first / kChunksInGroup);
       group != groups_.end() && group->first * kChunksInGroup < range.end; ++group) {
    const uint64_t start = group->first * kChunksInGroup;
    const uint64_t end = std::min(range.end, start + kChunksInGroup);
    for (uint64_t chunk = std::max(range.first, start); chunk < end; ++chunk) {
      if (group->second.digests[chunk - start].is_zero()) continue;
      if (found.empty() || found.back().end != chunk) found.push_back({chunk, chunk});
      ++found.back().end;
    }
  }
  return found;
}

page::Digest ChunkTable::root(uint64_t file_size) {
  std::string all(as_text(bytes_of(file_size)));
  for (auto& [key, group] : groups_) {
    if (group.hash.is_zero()) group.hash = page::sha256(bytes_of(group.digests));
    uint64_t number = key;
    all.append(as_text(bytes_of(number))).append(as_text(group.hash.bytes));
  }
  return page::sha256(as_bytes(all));
}

}  // namespace gangway::disks
