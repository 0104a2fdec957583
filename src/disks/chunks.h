// A file's content, as digests. A block's digest is that of a page. A chunk's is the SHA-256 of its
// blocks' digests, or all zeros for a chunk of zeros. The file's last chunk is padded with zeros.
// No I/O, and any thread.
#pragma once

#include <map>

#include "page/chunk.h"
#include "page/digest.h"

namespace gangway::disks {

using page::kChunkBytes;
constexpr size_t kBlocksInChunk = kChunkBytes / kPageSize;
constexpr uint64_t kLargestFile = uint64_t{1} << 50;
constexpr uint64_t chunks_for(uint64_t bytes) { return (bytes + kChunkBytes - 1) / kChunkBytes; }

struct Extent {
  uint64_t offset = 0, bytes = 0;
};
using Extents = std::vector<Extent>;  // in any order; they may overlap, or pass the file's end

struct Range {
  uint64_t first = 0, end = 0;  // chunks

  bool operator==(const Range&) const = default;
};
using Ranges = std::vector<Range>;  // ascending, and apart

Ranges chunks_touched_by(Extents extents, uint64_t file_size);
Extents extents_of(const Ranges& ranges);
Ranges without(const Ranges& all, const Ranges& some);

using BlockDigests = std::array<page::Digest, kBlocksInChunk>;
struct ChunkHashes {
  page::Digest digest;
  BlockDigests blocks;
};
std::vector<ChunkHashes> hash_chunks(Bytes chunks);
// Stands for a block when two hosts compare theirs. The chunk's digest is the proof.
uint64_t signature_of(const page::Digest& block, uint64_t salt);
// Shows a holder that the asker knows a chunk's digest, and so has been offered that chunk. The
// holder cannot use it to get the chunk from any host, as it could use the digest.
uint64_t proof_of_digest(const page::Digest& chunk, std::string_view asker,
                         std::string_view holder);

// The digests of a file's chunks. Holes take no memory. One thread at a time.
class ChunkTable {
 public:
  // For a chunk that has not been read. No content has it.
  static const page::Digest kUnknown;

  page::Digest at(uint64_t chunk) const;
  void set(uint64_t chunk, const page::Digest& digest);
  void erase(Range range);
  void truncate(uint64_t file_size);  // a chunk that is cut becomes unknown
  bool has_unknown() const { return unknown_ > 0; }
  Ranges nonzero_in(Range range) const;
  Ranges differences_from(const ChunkTable& other) const;
  // It hashes only what has changed since the last call.
  page::Digest root(uint64_t file_size);

 private:
  static constexpr uint64_t kChunksInGroup = 256;
  struct Group {
    std::array<page::Digest, kChunksInGroup> digests;
    page::Digest hash;  // zeros until it is known
    size_t nonzero = 0;
  };

  std::map<uint64_t, Group> groups_;
  size_t unknown_ = 0;
};

}  // namespace gangway::disks
