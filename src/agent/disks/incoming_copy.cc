#include "agent/disks/incoming_copy.h"

#include <bit>
#include <numeric>

#include "dedup/verified_pages.h"

namespace gangway::agent {

using disks::ChunkTable;
using disks::kBlocksInChunk;
using disks::kChunkBytes;
using Indexes = RackChunks::Indexes;

// An offered chunk that the file does not have.
struct IncomingCopy::Lack {
  uint32_t index = 0;  // in the offer
  uint64_t chunk = 0;
  page::Digest digest;
  Buffer bytes{};                // of an earlier version, if there is one
  disks::BlockDigests blocks{};  // likewise
  bool is_in_file = false;       // otherwise the file has zeros there
};

struct IncomingCopy::Batch {
  uint64_t offer = 0;
  Priority priority = Priority::kNormal;
  std::vector<Lack> lacks{};
  uint64_t written_bytes = 0;
  uint64_t resent_bytes = 0;
  bool is_shared = false;
};

IncomingCopy::Start::Start(const disks::Place& hint, const File& found, Path path,
                           proto::FileFacts facts)
    : hint(hint), copy(std::make_shared<disks::Copy>(found, std::move(path), std::move(facts))) {
  for (const auto& [first, end] : copy->data_in({0, disks::chunks_for(copy->facts().size())})) {
    for (uint64_t chunk = first; chunk < end; ++chunk) table.set(chunk, ChunkTable::kUnknown);
  }
}

IncomingCopy::IncomingCopy(DiskParts& parts, FileSource source, int index, Start start)
    : parts_(parts),
      source_(std::move(source)),
      index_(index),
      hint_(std::move(start.hint)),
      copy_(std::move(start.copy)),
      table_(std::move(start.table)),
      old_copy_(std::move(start.old_copy)) {}

void IncomingCopy::share(disks::Image reader) {
  if (source_.rack) holder_ = source_.rack->add_file(source_.dedup_domain, std::move(reader));
}

void IncomingCopy::log_arrival(std::span<const page::Hashes> claimed, size_t wire_bytes) {
  dedup::DedupSession& session = *source_.session;
  if (source_.connection->peer().rack == session.rack()) return;
  session.arrivals_log().note_chunks(session.gang().id(), source_.dedup_domain, claimed,
                                     wire_bytes);
}

void check_offer(const proto::OfferChunks& offer) {
  const uint64_t end = disks::chunks_for(offer.size());
  const auto& chunks = offer.chunks();
  const std::vector<page::Digest> digests = unpack_digests(offer.digests());
  const auto is_outside = [&](const proto::ChunkRange& range) {
    return range.first() >= range.end() || range.end() > end;
  };
  if (offer.size() > disks::kLargestFile || std::cmp_not_equal(chunks.size(), digests.size()) ||
      std::ranges::count(digests, ChunkTable::kUnknown) > 0 ||
      std::ranges::adjacent_find(chunks, std::greater_equal()) != chunks.end() ||
      (!chunks.empty() && *chunks.rbegin() >= end) ||
      std::cmp_greater(offer.zeros_size(), kMaxZeroRangesInOffer) ||
      std::ranges::any_of(offer.zeros(), is_outside)) {
    throw Error(Error::kInvalid, "those are no chunks of that file");
  }
}

Task<proto::ChunksWritten> IncomingCopy::take(const proto::OfferChunks& offer) {
  if ((state_ != State::kOpen && state_ != State::kSealed) || open_offers_ > kBatchesAtOnce)
    throw Error(Error::kInvalid, "that offer is out of turn in the copy of its files");
  check_offer(offer);
  state_ = State::kOpen;
  ++open_offers_;
  log_arrival({}, offer.ByteSizeLong());
  Batch batch{offer.id(), offer.urgent() ? Priority::kUrgent : Priority::kNormal};
  const auto error = co_await try_await(apply(offer, batch));
  --open_offers_;
  if (error) {
    state_ = State::kBroken;
    throw Error(*error);
  }
  parts_.note_work(source_.guest);
  proto::ChunksWritten written;
  written.set_bytes(batch.written_bytes);
  written.set_resent_bytes(batch.resent_bytes);
  add(written, written_);
  co_return written;
}

Task<> IncomingCopy::apply(const proto::OfferChunks& offer, Batch& batch) {
  co_await resize(offer.size(), batch.priority);
  co_await zero(offer, batch.priority);
  const std::vector<page::Digest> digests = unpack_digests(offer.digests());
  for (uint32_t i = 0; i < digests.size(); ++i) {
    if (table_.at(offer.chunks(i)) != digests[i])
      batch.lacks.push_back({i, offer.chunks(i), digests[i]});
  }
  if (batch.lacks.empty()) co_return;
  Semaphore::Permit turn;
  if (!offer.urgent()) turn = co_await parts_.arriving_batches.acquire(!was_sealed_);
  co_await read_hint(batch);
  co_await read_old_copy(batch);
  if (batch.lacks.empty()) co_return;

  batch.is_shared = holder_ && !offer.urgent();
  if (!batch.is_shared) {
    Indexes all(batch.lacks.size());
    std::iota(all.begin(), all.end(), 0);
    co_return co_await pull(batch, std::move(all));
  }
  RackChunks::Demand demand{
      .file = holder_,
      .pull = [&](Indexes which) { return pull(batch, std::move(which)); },
      .take = [&](Indexes which,
                  Buffer bytes) { return accept(batch, std::move(which), std::move(bytes)); },
      .is_abandoned = [this] { return !source_.connection->is_open(); }};
  for (const Lack& lack : batch.lacks) {
    demand.chunks.push_back(lack.chunk);
    demand.digests.push_back(lack.digest);
  }
  batch.resent_bytes = kChunkBytes * co_await source_.rack->get(std::move(demand));
}

DiskParts::Access IncomingCopy::access_for(const Batch& batch, size_t chunks) const {
  if (was_sealed_) return {batch.priority};
  return DiskParts::in_bulk(*copy_, chunks * kChunkBytes);
}

Task<> IncomingCopy::resize(uint64_t size, Priority priority) {
  const Semaphore::Permit turn = co_await resizing_.acquire();
  if (size == size_) co_return;
  co_await parts_.on_arrivals_disk([copy = copy_, size] { copy->resize(size); }, {priority});
  if (size < size_) table_.truncate(size);
  size_ = size;
}

Task<> IncomingCopy::zero(const proto::OfferChunks& offer, Priority priority) {
  disks::Ranges filled;
  for (const proto::ChunkRange& range : offer.zeros()) {
    const disks::Ranges found = table_.nonzero_in({range.first(), range.end()});
    if (!found.empty()) filled.push_back({found.front().first, found.back().end});
  }
  if (filled.empty()) co_return;
  const auto punch = [copy = copy_, filled] {
    for (const auto& [first, end] : filled)
      copy->zero(first * kChunkBytes, (end - first) * kChunkBytes);
  };
  co_await parts_.on_arrivals_disk(punch, {priority});
  for (const disks::Range range : filled) table_.erase(range);
}

// Returns the digests of what it has found.
Task<std::vector<page::Digest>> IncomingCopy::read_earlier(
    Batch& batch, Indexes which, std::shared_ptr<const disks::Image> from) {
  std::vector<page::Digest> digests;
  if (which.empty()) co_return digests;
  Chunks chunks;
  for (const uint32_t i : which) chunks.push_back(batch.lacks[i].chunk);
  const Buffer bytes(chunks.size() * kChunkBytes);
  co_await parts_.on_arrivals_disk(
      [from, chunks, size = size_, bytes] { from->read(chunks, size, bytes.span()); },
      access_for(batch, which.size()));
  const auto hashes =
      co_await compute().run([&] { return disks::hash_chunks(bytes.span()); }, batch.priority);
  for (size_t k = 0; k < which.size(); ++k) {
    batch.lacks[which[k]].blocks = hashes[k].blocks;
    batch.lacks[which[k]].bytes = bytes.slice(k * kChunkBytes, kChunkBytes);
    digests.push_back(hashes[k].digest);
  }
  co_return digests;
}

// What the file has in those places may be right already, or in part.
Task<> IncomingCopy::read_hint(Batch& batch) {
  Indexes which;
  for (uint32_t i = 0; i < batch.lacks.size(); ++i) {
    batch.lacks[i].is_in_file = !table_.at(batch.lacks[i].chunk).is_zero();
    if (batch.lacks[i].is_in_file) which.push_back(i);
  }
  const std::vector<page::Digest> found = co_await read_earlier(batch, which, copy_);
  for (size_t k = 0; k < which.size(); ++k) table_.set(batch.lacks[which[k]].chunk, found[k]);
  std::erase_if(batch.lacks,
                [&](const Lack& lack) { return table_.at(lack.chunk) == lack.digest; });
}

// The move does without an old copy that cannot be read.
Task<> IncomingCopy::read_old_copy(Batch& batch) {
  Indexes which, right;
  for (uint32_t i = 0; old_copy_ && i < batch.lacks.size(); ++i) {
    if (!batch.lacks[i].is_in_file) which.push_back(i);
  }
  std::vector<page::Digest> found;
  if (co_await try_await(read_earlier(batch, which, old_copy_), found)) old_copy_.reset();
  for (size_t k = 0; k < found.size(); ++k) {
    if (found[k] == batch.lacks[which[k]].digest) right.push_back(which[k]);
  }
  if (right.empty()) co_return;
  const Buffer bytes = co_await compute().run([&] {
    Buffer all(right.size() * kChunkBytes);
    for (size_t k = 0; k < right.size(); ++k)
      std::ranges::copy(batch.lacks[right[k]].bytes.span(), all.data() + k * kChunkBytes);
    return all;
  });
  co_await accept(batch, right, bytes);
  std::erase_if(batch.lacks,
                [&](const Lack& lack) { return table_.at(lack.chunk) == lack.digest; });
}

Task<> IncomingCopy::pull(Batch& batch, Indexes which) {
  proto::PullBlocks request;
  request.set_offer(batch.offer);
  request.set_salt(random_id());
  for (const uint32_t i : which) {
    proto::PullBlocks::Chunk& chunk = *request.add_chunks();
    chunk.set_index(batch.lacks[i].index);
    if (batch.lacks[i].bytes.empty()) continue;
    for (const page::Digest& block : batch.lacks[i].blocks)
      chunk.add_signatures(disks::signature_of(block, request.salt()));
  }
  if (batch.is_shared) {
    std::vector<page::Digest> digests;
    for (const uint32_t i : which) digests.push_back(batch.lacks[i].digest);
    const auto fingerprints = source_.rack->fingerprints_of(source_.dedup_domain, digests);
    request.mutable_fingerprints()->Assign(fingerprints.begin(), fingerprints.end());
  }
  // A drain ends a move that gets no further.
  const auto reply =
      co_await source_.connection->bulk_lane().call_with<proto::PulledBlocks>(request, {}, 24h);
  std::vector<page::Hashes> claimed;
  for (const uint32_t i : batch.is_shared ? which : Indexes())
    claimed.push_back({.digest = batch.lacks[i].digest});
  log_arrival(claimed, request.ByteSizeLong() + reply.body.ByteSizeLong() + reply.payload.size());

  const auto rebuild = [&] {
    const auto& masks = reply.body.masks();
    if (std::cmp_not_equal(masks.size(), which.size()))
      throw Error(Error::kInvalid, "the source has answered another pull");
    size_t count = 0;
    for (const uint32_t mask : masks) count += std::popcount(static_cast<uint16_t>(mask));
    Buffer blocks = page::decompress(reply.payload, count * kPageSize);
    const size_t size = which.size() * kChunkBytes;
    if (blocks.size() == size && blocks.data() != reply.payload.data()) return blocks;
    Buffer chunks(size);
    for (size_t at = 0, next = 0; at < which.size() * kBlocksInChunk; ++at) {
      const size_t k = at / kBlocksInChunk, block = at % kBlocksInChunk;
      const Bytes earlier = batch.lacks[which[k]].bytes.span();
      const MutableBytes into = page::page_at(chunks.span(), at);
      if ((masks[k] >> block & 1) != 0) {
        page::copy_page(page::page_at(blocks.span(), next++), into);
      } else if (!earlier.empty()) {
        page::copy_page(earlier.subspan(block * kPageSize), into);
      } else {
        std::ranges::fill(into, 0);
      }
    }
    return chunks;
  };
  const Buffer chunks = co_await compute().run(rebuild, batch.priority);
  if ((co_await accept(batch, which, chunks)).empty()) co_return;
  throw Error(Error::kCorrupt, "a chunk of {:.200} has arrived on {} with other content",
              copy_->path().string(), parts_.host.member.name());
}

// Writes those whose bytes have their digests, and returns the others.
Task<Indexes> IncomingCopy::accept(Batch& batch, Indexes which, Buffer bytes) {
  const auto hash = [&] {
    if (reinterpret_cast<uintptr_t>(bytes.data()) % kPageSize != 0)
      bytes = Buffer::copy_of(bytes.span());
    return disks::hash_chunks(bytes.span());
  };
  const auto hashes = co_await compute().run(hash, batch.priority);
  Indexes right, wrong;
  std::vector<disks::Copy::Change> changes;
  for (size_t k = 0; k < which.size(); ++k) {
    const Lack& lack = batch.lacks[which[k]];
    (hashes[k].digest == lack.digest ? right : wrong).push_back(which[k]);
    if (hashes[k].digest != lack.digest) continue;
    changes.push_back({lack.chunk, bytes.span().subspan(k * kChunkBytes, kChunkBytes),
                       lack.is_in_file ? lack.blocks : disks::BlockDigests(), hashes[k].blocks});
    for (size_t i = 0; i < kBlocksInChunk; ++i)
      batch.written_bytes += lack.blocks[i] != hashes[k].blocks[i] ? kPageSize : 0;
  }
  co_await parts_.on_arrivals_disk([copy = copy_, changes = std::move(changes), bytes,
                                    size = size_] { copy->write(changes, size); },
                                   access_for(batch, which.size()));
  for (const uint32_t i : right) table_.set(batch.lacks[i].chunk, batch.lacks[i].digest);
  co_return wrong;
}

Task<> IncomingCopy::seal(const proto::SealCopy& request) {
  if ((state_ != State::kOpen && state_ != State::kSealed) || open_offers_ > 0)
    throw Error(Error::kInvalid, "that seal is out of turn in the copy of its files");
  state_ = State::kSealing;  // if it throws, no call can follow
  holder_.reset();
  old_copy_.reset();
  const Priority priority = request.urgent() ? Priority::kUrgent : Priority::kNormal;
  root_ = co_await compute().run([this] { return table_.root(size_); }, priority);
  // A source could work out a root that leaves what a hint holds in its disk.
  if (table_.has_unknown() || request.root() != as_text(root_.bytes)) {
    throw Error(Error::kCorrupt, "the copy of {:.200} on {} differs from its original",
                copy_->path().string(), parts_.host.member.name());
  }
  const auto sync = [copy = copy_, size = size_] {
    copy->sync();
    if (copy->file().size() != size)
      throw Error(Error::kConflict, "has had its copy of {:.200} resized", copy->path().string());
  };
  co_await parts_.on_arrivals_disk(sync, {priority});
  state_ = State::kSealed;
  was_sealed_ = true;
}

page::Digest IncomingCopy::freeze() {
  if (state_ != State::kSealed && state_ != State::kFrozen)
    throw Error(Error::kInvalid, "the copy of {:.200} is not whole", copy_->path().string());
  state_ = State::kFrozen;
  return root_;
}

// The link is made from the open file, so no other file can come by that name. If the daemon dies
// before it has removed the hint, that has two names, and is never used again.
Task<bool> IncomingCopy::name_as(std::function<disks::Place()> place) {
  co_return co_await parts_.on_disk([&] {
    copy_->take_owner_and_time();
    const bool is_named = copy_->link_to(place());
    hint_.remove();
    return is_named;
  });
}

Task<> IncomingCopy::discard() {
  return parts_.on_arrivals_disk([hint = hint_] { hint.remove(); }, {});
}

}  // namespace gangway::agent
