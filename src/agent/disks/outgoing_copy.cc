#include "agent/disks/outgoing_copy.h"

#include "agent/disks/left_disks.h"
#include "base/cpu_limiter.h"
#include "dedup/resend_count.h"

namespace gangway::agent {
namespace {

using disks::kBlocksInChunk;
using disks::kChunkBytes;
using proto::AskGrant;

// Returns the blocks that differ from the destination's, and notes which they are.
Buffer gather(const FileLink::Offered& offered, const proto::PullBlocks& pull,
              proto::PulledBlocks& reply) {
  const Buffer blocks(pull.chunks_size() * kChunkBytes);
  size_t count = 0;
  for (const proto::PullBlocks::Chunk& chunk : pull.chunks()) {
    if (chunk.index() >= offered.places.size() ||
        (!chunk.signatures().empty() && chunk.signatures_size() != kBlocksInChunk)) {
      throw Error(Error::kInvalid, "the destination pulled a chunk that was not offered");
    }
    const MutableBytes bytes = offered.bytes.span().subspan(offered.places[chunk.index()]);
    uint32_t mask = 0;
    for (size_t i = 0; i < kBlocksInChunk; ++i) {
      const page::Digest& block = offered.blocks[chunk.index()][i];
      if (chunk.signatures().empty()
              ? block.is_zero()
              : chunk.signatures(i) == disks::signature_of(block, pull.salt())) {
        continue;
      }
      mask |= 1U << i;
      page::copy_page(page::page_at(bytes, i), page::page_at(blocks.span(), count++));
    }
    reply.add_masks(mask);
  }
  return blocks.slice(0, count * kPageSize);
}

}  // namespace

// ---- The connection

void FileLink::fail(const Error& error) {
  if (!failure) failure = error;
  if (connection) connection->close(error.what());
}

void FileLink::check_not_failed() const {
  if (failure) throw Error(*failure);
}

Task<proto::PulledBlocks> FileLink::answer(const proto::PullBlocks& pull, net::Call& call) {
  const auto found = offers.find(pull.offer());
  if (found != offers.end()) found->second->pulled += pull.chunks_size();
  if (found == offers.end() || found->second->pulled > found->second->places.size()) {
    throw Error(Error::kInvalid, "the destination pulled more chunks than were offered");
  }
  const std::shared_ptr<const Offered> offered = found->second;
  const bool is_paced = connection->is_paced();
  transfer::CodecPolicy& codec = is_paced ? parts.codec_across_core : parts.codec_in_rack;
  const page::Effort effort = compresses ? codec.choose() : page::Effort::kNone;
  proto::PulledBlocks reply;
  transfer::CodecPolicy::Reply job{.now = now()};
  const auto pack = [&] {
    const Duration before = thread_cpu_time();
    const Buffer blocks = gather(*offered, pull, reply);
    call.reply_payload = page::compress(blocks, effort);
    job.pages = blocks.size() / kPageSize;
    job.worked = thread_cpu_time() - before;
    job.took = now() - job.now;
  };
  co_await compute().run(pack, offered->priority);
  if (const auto& shared = pull.fingerprints();
      !shared.empty() && shared.size() == pull.chunks_size()) {
    core_transfers->add({random_id(), dedup::kOriginOfChunks,
                         dedup::share_fingerprints({shared.begin(), shared.end()})});
  }
  if (offered->priority == Priority::kUrgent || !connection->is_open()) co_return reply;
  const rack::Member& member = parts.host.member;
  job.cap_per_core =
      is_paced ? member.view().cap_bits_per_second() / 8.0 / usable_cores() : INFINITY;
  job.idle_share = connection->idle_share_of_cap();
  job.queue_delay = connection->queue_delay();
  job.lacks_cores = member.core_wait > 0s || cpu_limiter().has_delayed_lately();
  codec.on_reply(job);
  co_return reply;
}

// ---- One file

Task<OutgoingCopy::Sent> OutgoingCopy::send(disks::Extents extents, Priority priority) {
  return send(std::move(extents), priority,
              priority == Priority::kUrgent ? AskGrant::PAUSED : AskGrant::CATCHING_UP);
}

Task<OutgoingCopy::Sent> OutgoingCopy::send_all() {
  FileLink::Bulk& bulk = link_->bulk[index_];
  bulk.bytes = file_.facts().allocated_bytes();
  const Sent sent = co_await send({{0, UINT64_MAX}}, Priority::kNormal, AskGrant::BULK);
  bulk.sent = bulk.bytes;
  co_return sent;
}

Task<OutgoingCopy::Sent> OutgoingCopy::send(disks::Extents extents, Priority priority,
                                            AskGrant::Urgency urgency) {
  link_->pacer->set_urgency(urgency);
  uint64_t size = 0;
  disks::Ranges data, holes;
  const auto look = [&] {
    size = file_.file().size();
    if (size != size_) extents.push_back({std::min(size, size_) / kChunkBytes * kChunkBytes, size});
    const disks::Ranges asked = disks::chunks_touched_by(std::move(extents), size);
    for (const disks::Range range : asked) {
      // To look for the end of the data may take longer than to read a few chunks of zeros.
      const disks::Ranges found =
          range.end - range.first > kChunksInBatch ? file_.data_in(range) : disks::Ranges{range};
      data.insert(data.end(), found.begin(), found.end());
    }
    holes = disks::without(asked, data);
  };
  co_await parts_.on_disk(look, priority);

  const uint64_t earlier_size = std::exchange(size_, size);
  if (size < earlier_size) {
    note_changed({size / kChunkBytes, disks::chunks_for(earlier_size)});
    table_.truncate(size);
  }
  Sent sent;
  TaskGroup both;
  if (root_) std::erase_if(holes, [&](auto hole) { return table_.nonzero_in(hole).empty(); });
  if (size != earlier_size || !holes.empty()) both.start(send_zeros(std::move(holes), priority));
  both.start(for_each_batch(std::move(data), [&](Chunks chunks) {
    return send_batch(std::move(chunks), priority, sent);
  }));
  co_await both.join();
  co_return sent;
}

Task<proto::ChunksWritten> OutgoingCopy::make(const proto::OfferChunks& offer) {
  has_offered_ = true;
  return link_->ask<proto::ChunksWritten>(offer);
}

void OutgoingCopy::note_changed(disks::Range range) {
  if (!note_) return;
  const uint64_t offset = range.first * kChunkBytes;
  if (unnoted_.empty() || unnoted_.back().offset + unnoted_.back().bytes != offset)
    unnoted_.push_back({offset, 0});
  unnoted_.back().bytes += (range.end - range.first) * kChunkBytes;
}

proto::OfferChunks OutgoingCopy::new_offer(Priority priority) {
  proto::OfferChunks offer;
  offer.set_file(index_);
  offer.set_id(++link_->last_offer);
  offer.set_size(size_);
  offer.set_urgent(priority == Priority::kUrgent);
  return offer;
}

// Before the first seal they are offered even if the table lacks them: a hint may have data there.
void OutgoingCopy::add_zeros(disks::Range range, proto::OfferChunks& offer) {
  if (root_ && table_.nonzero_in(range).empty()) return;
  for (const disks::Range erased : table_.nonzero_in(range)) note_changed(erased);
  table_.erase(range);
  if (offer.zeros().empty() || offer.zeros().rbegin()->end() != range.first)
    offer.add_zeros()->set_first(range.first);
  offer.mutable_zeros()->rbegin()->set_end(range.end);
}

// It makes at least one offer, which tells the size.
Task<> OutgoingCopy::send_zeros(disks::Ranges holes, Priority priority) {
  auto next = holes.begin();
  do {
    proto::OfferChunks offer = new_offer(priority);
    while (next != holes.end() && std::cmp_less(offer.zeros_size(), kMaxZeroRangesInOffer))
      add_zeros(*next++, offer);
    co_await make(offer);
  } while (next != holes.end());
}

Task<> OutgoingCopy::send_batch(Chunks chunks, Priority priority, Sent& sent) {
  Semaphore::Permit turn;
  if (priority == Priority::kNormal) turn = co_await parts_.leaving_batches.acquire(!root_);
  link_->check_not_failed();
  const auto offered = std::make_shared<FileLink::Offered>();
  offered->priority = priority;
  offered->bytes = Buffer(chunks.size() * kChunkBytes);
  const MutableBytes bytes = offered->bytes.span();
  co_await parts_.on_chunks(
      [&] { file_.read(chunks, size_, bytes); },
      root_ ? DiskParts::Access{priority} : DiskParts::in_bulk(file_, bytes.size()));
  const auto hashes = co_await compute().run([&] { return disks::hash_chunks(bytes); }, priority);
  parts_.note_work(link_->guest);

  proto::OfferChunks offer = new_offer(priority);
  for (size_t i = 0; i < chunks.size(); ++i) {
    if (hashes[i].digest.is_zero()) {
      add_zeros({chunks[i], chunks[i] + 1}, offer);
    } else if (hashes[i].digest != table_.at(chunks[i])) {
      table_.set(chunks[i], hashes[i].digest);
      note_changed({chunks[i], chunks[i] + 1});
      offer.add_chunks(chunks[i]);
      offer.mutable_digests()->append(as_text(hashes[i].digest.bytes));
      offered->places.push_back(i * kChunkBytes);
      offered->blocks.push_back(hashes[i].blocks);
    }
  }
  sent.read_bytes += bytes.size();
  sent.changed_bytes += offer.chunks_size() * kChunkBytes;
  if (offer.chunks().empty() && offer.zeros().empty()) co_return;
  link_->offers[offer.id()] = offered;
  proto::ChunksWritten written;
  const auto error = co_await try_await(make(offer), written);
  link_->offers.erase(offer.id());
  if (error) {
    link_->fail(*error);  // the other batches may wait for a disk that hangs
    throw Error(*error);
  }
  add(written, link_->written);
  link_->bulk[index_].sent += bytes.size();
}

Task<page::Digest> OutgoingCopy::seal(Priority priority, bool even_if_unchanged) {
  link_->check_not_failed();
  if (root_ && !has_offered_ && !even_if_unchanged) co_return *root_;
  const auto note_and_hash = [this] {
    const disks::Ranges changed =
        disks::chunks_touched_by(std::exchange(unnoted_, {}), disks::kLargestFile);
    if (note_) note_->update(table_, changed, size_);
    return table_.root(size_);
  };
  const page::Digest root = co_await compute().run(note_and_hash, priority);
  proto::SealCopy request;
  request.set_file(index_);
  request.set_root(std::string(as_text(root.bytes)));
  request.set_urgent(priority == Priority::kUrgent);
  link_->pacer->set_urgency(request.urgent() ? AskGrant::PAUSED : AskGrant::CATCHING_UP);
  co_await link_->ask<proto::Done>(request);
  has_offered_ = false;
  root_ = root;
  co_return root;
}

Task<disks::Extents> OutgoingCopy::compare_frozen(std::function<void()> check_wanted) {
  const DiskParts::Content now =
      co_await parts_.read_all(link_->guest, file_, std::move(check_wanted));
  co_return co_await compute().run([&] { return differences(size_, table_, now); });
}

}  // namespace gangway::agent
