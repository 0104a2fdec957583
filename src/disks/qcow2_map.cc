#include "disks/qcow2_map.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/cpu_limiter.h"
#include "base/error.h"

namespace gangway::disks {
namespace {

// The format is described in QEMU's docs/interop/qcow2.rst.
constexpr uint32_t kMagic = 0x514649fb, kBitmapsExtension = 0x23852875;
constexpr uint64_t kOffsetMask = 0x00ff'ffff'ffff'fe00, kIsCompressed = uint64_t{1} << 62;
constexpr uint64_t kDirty = 1, kCompressionType = 8, kSubclusters = 16;
constexpr uint64_t kLargestTable = 64 * kMiB;  // QEMU opens no image with a larger one
constexpr uint64_t kSectorBytes = 512;

// Tables are scattered, and a pause waits for them. Each read of one reader waits in the disk's
// queue again.
constexpr size_t kTablesPerReader = 2, kMostReaders = 16;

uint64_t round_up(uint64_t bytes, uint64_t unit) { return (bytes + unit - 1) / unit * unit; }

// What lies beyond the end counts as zeros.
uint64_t number_at(const Buffer& bytes, size_t at, size_t width = 8) {
  uint64_t number = 0;
  if (at + width > bytes.size()) return 0;
  std::memcpy(bytes_of(number).last(width).data(), bytes.data() + at, width);
  return be64toh(number);
}

}  // namespace

struct Qcow2Map::Header {
  explicit Header(Buffer first_cluster) : bytes(std::move(first_cluster)) {}

  uint64_t field(size_t at, size_t width) const { return number_at(bytes, at, width); }
  bool is_old() const { return field(4, 4) < 3; }
  uint64_t features() const { return is_old() ? 0 : field(72, 8); }
  uint64_t cluster_bits() const { return field(20, 4); }
  uint64_t cluster_bytes() const { return uint64_t{1} << cluster_bits(); }
  uint64_t entry_bytes() const { return (features() & kSubclusters) != 0 ? 16 : 8; }
  uint64_t refcount_bits() const { return is_old() ? 16 : uint64_t{1} << (field(96, 4) % 8); }
  Extent l1_table() const { return {field(40, 8), 8 * field(36, 4)}; }
  Extent refcount_table() const { return {field(48, 8), field(56, 4) * cluster_bytes()}; }

  // Empty if the entry has no data.
  Extent data_of(uint64_t entry) const {
    if ((entry & kIsCompressed) == 0)
      return {entry & kOffsetMask, (entry & kOffsetMask) == 0 ? 0 : cluster_bytes()};
    const uint64_t offset_bits = 70 - cluster_bits();
    const uint64_t more_sectors = (entry % kIsCompressed) >> offset_bits;
    return {entry % (uint64_t{1} << offset_bits), (more_sectors + 1) * kSectorBytes};
  }

  Buffer bytes;
};

Qcow2Map::Qcow2Map(const File& file, Path path) : file_(file), path_(std::move(path)) {
  const Header header = read_header();
  Extents metadata;
  fixed_ = read_snapshots(header, metadata);
  tables_ = read_tables(clusters_in(header.l1_table(), header));
}

Buffer Qcow2Map::read(Extent extent) const {
  if (extent.bytes > kLargestTable || extent.offset > kOffsetMask)
    throw Error(Error::kConflict, "{:.200} is damaged; see `qemu-img check`", path_.string());
  if (extent.bytes == 0) return {};
  const uint64_t skipped = extent.offset % kPageSize;
  const Buffer pages(round_up(skipped + extent.bytes, kPageSize));
  const ssize_t found =
      ::pread(file_.descriptor(), pages.data(), pages.size(), extent.offset - skipped);
  if (found < 0) throw system_error("reading " + path_.string());
  std::ranges::fill(pages.span().subspan(found), 0);
  return pages.slice(skipped, extent.bytes);
}

Qcow2Map::Header Qcow2Map::read_header() const {
  Header header(read({0, kPageSize}));
  if (header.field(0, 4) == kMagic && header.cluster_bits() >= 9 && header.cluster_bits() <= 21 &&
      (header.features() & ~(kDirty | kCompressionType | kSubclusters)) == 0) {
    return header;
  }
  throw Error(Error::kConflict, "{:.200} is damaged, or has a feature of qcow2 that is unknown",
              path_.string());
}

// One for each entry of a table of offsets. It is empty if that entry is.
Extents Qcow2Map::clusters_in(Extent table, const Header& header) const {
  const Buffer entries = read(table);
  Extents clusters;
  for (size_t at = 0; at < entries.size(); at += 8)
    clusters.push_back(header.data_of(number_at(entries, at) & kOffsetMask));
  return clusters;
}

// A table that has not changed shares its memory with the last look's.
Qcow2Map::Tables Qcow2Map::read_tables(const Extents& places) const {
  Tables tables;
  std::vector<Tables::iterator> reads;
  for (size_t i = 0; i < places.size(); ++i) {
    if (places[i].bytes > 0) reads.push_back(tables.try_emplace(i).first);
  }
  const size_t readers = std::clamp<size_t>(reads.size() / kTablesPerReader, 1, kMostReaders);
  const auto read_share = [&](size_t first) {
    for (size_t i = first; i < reads.size(); i += readers) {
      auto& [index, table] = *reads[i];
      table = Qcow2Table(read(places[index]));
      if (const auto old = tables_.find(index); old != tables_.end() && old->second == table)
        table = old->second;
    }
  };
  std::vector<std::future<void>> others;
  for (size_t i = 1; i < readers; ++i)
    others.push_back(std::async(std::launch::async, read_share, i));
  read_share(0);
  for (std::future<void>& other : others) other.get();
  return tables;
}

// The table of internal snapshots, with the sizes of the disk and its clusters. A snapshot's data
// never changes. Its tables do, if another snapshot is made and deleted.
std::string Qcow2Map::read_snapshots(const Header& header, Extents& metadata) const {
  constexpr uint64_t kEntryBytes = 40;
  const uint64_t begin = header.field(64, 8);
  uint64_t bytes = 0;
  for (uint64_t left = header.field(60, 4); left > 0 && bytes <= kLargestTable; --left) {
    const Buffer entry = read({begin + bytes, kEntryBytes});
    metadata.push_back({number_at(entry, 0), 8 * number_at(entry, 8, 4)});
    std::ranges::copy(clusters_in(metadata.back(), header), std::back_inserter(metadata));
    bytes += round_up(
        kEntryBytes + number_at(entry, 12, 2) + number_at(entry, 14, 2) + number_at(entry, 36, 4),
        8);
  }
  metadata.push_back({begin, bytes});
  return fmt::format("{} {} {} {} {}", header.cluster_bits(), header.entry_bytes(),
                     header.field(24, 8), begin, as_text(read({begin, bytes}).span()));
}

// Those of checkpoints, which QEMU writes anew as it gives up the image.
void Qcow2Map::add_bitmaps(const Header& header, Extents& extents) const {
  constexpr uint64_t kOldHeaderBytes = 72, kEntryBytes = 24;
  const Buffer first = read({0, header.cluster_bytes()});
  uint64_t at = header.is_old() ? kOldHeaderBytes : header.field(100, 4);
  for (; number_at(first, at, 4) != kBitmapsExtension;
       at += 8 + round_up(number_at(first, at + 4, 4), 8)) {
    if (number_at(first, at, 4) == 0) return;
  }
  const Extent place{number_at(first, at + 24), number_at(first, at + 16)};
  extents.push_back(place);
  const Buffer directory = read(place);
  for (at = 0; at < directory.size();) {
    const Extent table{number_at(directory, at), 8 * number_at(directory, at + 8, 4)};
    extents.push_back(table);
    std::ranges::copy(clusters_in(table, header), std::back_inserter(extents));
    at += round_up(
        kEntryBytes + number_at(directory, at + 18, 2) + number_at(directory, at + 20, 4), 8);
  }
}

Extents Qcow2Map::look(const Extents& written, bool is_last) {
  const Header header = read_header();
  Extents extents = clusters_in(header.refcount_table(), header);
  if (read_snapshots(header, extents) != fixed_) {
    throw Error(Error::kConflict, "{:.200} was resized, or its snapshots changed, during its move",
                path_.string());
  }
  extents.insert(extents.end(),
                 {{0, header.cluster_bytes()}, header.l1_table(), header.refcount_table()});
  if (is_last) add_bitmaps(header, extents);
  const Extents places = clusters_in(header.l1_table(), header);
  std::ranges::copy(places, std::back_inserter(extents));
  Tables tables = read_tables(places);

  const uint64_t step = header.entry_bytes(), entries = header.cluster_bytes() / step;
  std::pair<uint64_t, Buffer> at_hand{UINT64_MAX, {}};
  for (const Extent& extent : written) {
    for (uint64_t cluster = extent.offset >> header.cluster_bits();
         cluster << header.cluster_bits() < extent.offset + extent.bytes; ++cluster) {
      const auto table = tables.find(cluster / entries);
      if (table == tables.end()) continue;
      if (at_hand.first != table->first) at_hand = {table->first, table->second.entries()};
      extents.push_back(header.data_of(number_at(at_hand.second, cluster % entries * step)));
    }
  }
  for (const auto& [index, kept] : tables) {
    if (tables_[index] == kept) continue;
    const Buffer old = tables_[index].entries(), table = kept.entries();
    for (size_t at = 0; at < table.size(); at += step) {
      if (!old.empty() && std::memcmp(old.data() + at, table.data() + at, step) == 0) continue;
      extents.push_back(header.data_of(number_at(old, at)));
      extents.push_back(header.data_of(number_at(table, at)));
    }
  }
  tables_ = std::move(tables);
  std::erase_if(extents, [](const Extent& extent) { return extent.bytes == 0; });
  for (Extent& extent : extents) {
    const uint64_t end = round_up(extent.offset + extent.bytes, header.cluster_bytes());
    extent.offset -= extent.offset % header.cluster_bytes();
    extent.bytes = end - extent.offset;
  }
  return extents;
}

bool Qcow2Map::has_free_cluster(Extent extent) const {
  const Header header = read_header();
  const uint64_t bits = header.refcount_bits(), in_block = 8 * header.cluster_bytes() / bits;
  const uint64_t end = std::min(extent.offset + extent.bytes, file_.size());
  const Extents blocks = clusters_in(header.refcount_table(), header);
  for (uint64_t cluster = extent.offset >> header.cluster_bits();
       cluster << header.cluster_bits() < end; ++cluster) {
    if (cluster / in_block >= blocks.size() || blocks[cluster / in_block].bytes == 0) return true;
    const uint64_t bit = cluster % in_block * bits, width = std::max<uint64_t>(bits / 8, 1);
    uint64_t count =
        number_at(read({blocks[cluster / in_block].offset + bit / 8, width}), 0, width);
    if (bits < 8) count = (count >> bit % 8) % (uint64_t{1} << bits);
    if (count == 0) return true;
  }
  return false;
}

// It takes the best of a few samples, since a domain is refused for the result.
Duration Qcow2Map::time_round(const File& file, Path path) {
  constexpr uint64_t kFewTableBytes = 16 * kMiB, kSampleBytes = 8 * kMiB;
  constexpr int kMostSamples = 3;
  constexpr Duration kLongSample = 50ms;
  const Qcow2Map map(file, std::move(path), NoLook());
  const Header header = map.read_header();
  const auto list = [&](Extent table) {
    Extents clusters = map.clusters_in(table, header);
    std::erase_if(clusters, [](const Extent& cluster) { return cluster.bytes == 0; });
    return clusters;
  };
  Extents sample = list(header.l1_table());
  const uint64_t tables = sample.size() * header.cluster_bytes();
  if (tables <= kFewTableBytes) return {};
  const uint64_t listed = tables + list(header.refcount_table()).size() * header.cluster_bytes();
  sample.resize(kSampleBytes / header.cluster_bytes());
  ::fcntl(file.descriptor(), F_SETFL, O_DIRECT);
  const auto time_best = [&](const auto& work) {
    Duration best = Duration::max();
    for (int i = 0; i < kMostSamples && (i == 0 || best < kLongSample); ++i) {
      const Time began = now();
      work();
      best = std::min(best, now() - began);
    }
    return to_seconds(best);
  };
  const Buffer chunks = map.read({sample.front().offset, kMiB});
  const double reading = time_best([&] { map.read_tables(sample); }) / kSampleBytes;
  const double hashing = time_best([&] { hash_chunks(chunks.span()); }) / chunks.size();
  return from_seconds(reading * (tables + listed) + hashing * listed / usable_cores());
}

}  // namespace gangway::disks
