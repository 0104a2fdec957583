// The part of page_sender.h that answers pulls, and notes their arrival.
#include <algorithm>
#include <cmath>

#include "base/cpu_limiter.h"
#include "ledger/rules/proofs.h"
#include "transfer/large_pull.h"
#include "transfer/page_sender.h"

namespace gangway::transfer {

Task<proto::Pulled> PageSender::answer(const proto::Pull& pull, net::Call& call) {
  const std::shared_ptr<Open> open = find_open(pull.offer());
  if (!open->first_pull) open->first_pull = now();
  if (pull.lacked_bases()) take_back(*open, read_bitmap(pull.wanted(), open->pages.size()));
  const Semaphore::Permit permit = co_await packing_.acquire();
  if (refuses_pulls_) throw Error(Error::kConflict, "the move is over");
  ++answering_;
  proto::Pulled reply;
  const auto error = co_await try_await(make_reply(open, pull, call), reply);
  --answering_;
  if (refuses_pulls_) changed_.notify();
  if (error) throw Error(*error);
  co_return reply;
}

Task<proto::Pulled> PageSender::make_reply(std::shared_ptr<Open> open, const proto::Pull& pull,
                                           net::Call& call) {
  IndexList no_delta;
  for (const uint32_t i : read_bitmap(pull.with_signature(), open->pages.size())) {
    if (no_delta_[open->pages[i]]) no_delta.push_back(i);
  }
  const IndexList wanted = read_bitmap(pull.wanted(), open->pages.size());
  if (wanted.size() > kUsualPagesInOffer)
    throw Error(Error::kInvalid, "too many pages in one pull");
  const bool is_large = wanted.size() > vault::kMaxPagesInFrame;
  Compression compression{.effort = similarity_.codec()};
  if (!is_large) {
    compression = co_await similarity_.choose(wanted.size(),
                                              open->stands_alone ? Priority::kUrgent : priority_);
  }
  open->uses_bases |= compression.encoder != nullptr;
  CodecPolicy::Reply job{.now = now()};
  const auto encode = [&] {
    const Duration before = thread_cpu_time();
    EncodedPull encoded =
        is_large ? encode_in_frames(*source_, open->pages, wanted, compression.effort)
                 : encode_pages(*source_, open->pages, pull, call.payload.span(), no_delta,
                                compression, page::BlockHasher(gang_.secret()));
    job.worked = thread_cpu_time() - before;
    job.took = now() - job.now;
    return encoded;
  };
  auto [reply, candidates, own_in_cache] = co_await compute().run(encode, priority_);
  if (const auto& bases = reply.body.similar().shared_bases(); !bases.empty()) {
    const page::Fingerprinter fingerprinter(gang_.secret(), gang_.fingerprint_bytes(),
                                            source_->isolated_tenant());
    reply.body.set_ticket(ledger::make_ticket(ticket_key_, fingerprinter.seed(),
                                              {bases.data(), bases.data() + bases.size()}));
  }

  const IndexList deltas = read_bitmap(reply.body.deltas(), open->pages.size());
  const IndexList whole = read_bitmap(reply.body.whole(), open->pages.size());
  const size_t pages = deltas.size() + whole.size();
  open->pages_pulled += pages;
  if (open->pages_pulled > open->pages.size())
    throw Error(Error::kInvalid, "pages were pulled twice");
  open->deltas.insert(open->deltas.end(), deltas.begin(), deltas.end());
  for (size_t k = 0; k < candidates.size(); ++k) {
    open->candidates.emplace(whole[k], std::move(candidates[k]));
  }
  const size_t bytes =
      reply.payload.size() + reply.body.similar().ByteSizeLong() + reply.body.ticket().size();
  job.pages = pages;
  job.is_congested = is_congested_;
  job.cap_per_core = connection_->is_paced()
                         ? member_.view().cap_bits_per_second() / 8.0 / usable_cores()
                         : INFINITY;
  job.idle_share = connection_->idle_share_of_cap();
  job.queue_delay = connection_->queue_delay();
  job.lacks_cores = member_.core_wait > 0s || cpu_limiter().has_delayed_lately();
  similarity_.on_reply(job, priority_);
  open->bytes += bytes;
  counts_.set_crossed(counts_.crossed() + pages);
  counts_.set_crossed_as_delta(counts_.crossed_as_delta() + deltas.size());
  counts_.set_own_bases(counts_.own_bases() + reply.body.similar().own_bases_size() + own_in_cache);
  counts_.set_shared_bases(counts_.shared_bases() + reply.body.similar().shared_bases_size() -
                           own_in_cache);
  counts_.set_page_bytes(counts_.page_bytes() + bytes);
  call.reply_payload = std::move(reply.payload);
  co_return std::move(reply.body);
}

// Those pages have not arrived after all. Each can be taken back only once.
void PageSender::take_back(Open& open, const IndexList& lacking_bases) {
  const auto forget = [&](uint32_t i) { return open.candidates.erase(i) == 1; };
  if (lacking_bases.empty() || !std::ranges::all_of(lacking_bases, forget) ||
      open.pages_acked + lacking_bases.size() > open.pages_pulled) {
    throw Error(Error::kInvalid, "pages were pulled twice");
  }
  similarity_.on_missing_base();
  open.pages_pulled -= lacking_bases.size();
  counts_.set_crossed(counts_.crossed() - lacking_bases.size());
  counts_.set_lacked_bases(counts_.lacked_bases() + lacking_bases.size());
  changed_.notify();
}

void PageSender::note(const proto::PullAck& ack) {
  const std::shared_ptr<Open> open = find_open(ack.offer());
  const IndexList which = read_bitmap(ack.which(), open->fingerprints.size());
  if (which.empty() || open->pages_acked + which.size() > open->pages_pulled) {
    throw Error(Error::kInvalid, "the destination acknowledged other pages than it pulled");
  }
  open->pages_acked += which.size();
  progressed_at_ = now();
  open->pull_time = now() - *open->first_pull;
  if (refuses_pulls_) changed_.notify();
  similarity_.on_ack(ack);
  counts_.set_similarity_saved_bytes(counts_.similarity_saved_bytes() + ack.plain_bytes() -
                                     std::min(ack.plain_bytes(), ack.similar_bytes()));
  for (const uint32_t i : open->candidates.empty() ? IndexList() : which) {
    auto candidate = open->candidates.extract(i);
    // Other guests would look for a base under its first fingerprint.
    if (candidate && !open->renamed)
      similarity_.add_base(open->pages[i], std::move(candidate.mapped()));
  }
  record_->add({ack.frame(), static_cast<vault::Origin>(ack.origin()),
                dedup::share_fingerprints(select(open->fingerprints, which))});
}

}  // namespace gangway::transfer
