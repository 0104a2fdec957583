#include "transfer/similarity_sender.h"

#include "base/memory_limit.h"

namespace gangway::transfer {

SimilaritySender::SimilaritySender(const PageSource& source, const proto::Gang& gang,
                                   std::string own_name, const net::Connection& connection,
                                   std::shared_ptr<SenderContext> host)
    : source_(source),
      gang_(gang),
      own_name_(std::move(own_name)),
      connection_(connection),
      host_(std::move(host)) {}

// Urgent pages are few, and must not wait for bases. Inside a rack there is no cap to save.
Task<Compression> SimilaritySender::choose(size_t pages, Priority priority) {
  if (!gang_.compress()) co_return Compression{.effort = page::Effort::kNone};
  if (!connection_.is_paced()) co_return Compression();
  const page::Effort codec = host_->codec.choose();
  if (codec != page::Effort::kCore || priority == Priority::kUrgent || missed_a_base_)
    co_return Compression{.effort = codec};
  // Bases and their indexes would grow beyond this host's memory.
  constexpr size_t kBasesBytes = page::BaseCache::kMaxPages * kPageSize;
  if (queue_limit(kBasesBytes) < kBasesBytes) co_return Compression();
  const auto level = host_->effort.choose(pages);
  if (!level) co_return Compression();
  if (!encoder_) co_await make_encoder();
  co_return Compression{.encoder = encoder_.get(), .level = *level};
}

// Clearing the encoder's index takes milliseconds, which the loop does not have.
Task<> SimilaritySender::make_encoder() {
  const Semaphore::Permit permit = co_await making_encoder_.acquire();
  if (encoder_) co_return;
  std::optional<page::SimilarityEncoder::Sharing> sharing;
  if (gang_.dedup() == proto::Gang::RACK) {
    const page::BaseCache::Holder destination{
        .scope = {.gang = gang_.id(),
                  .rack = connection_.peer().rack,
                  .tenant = std::string(source_.tenant()),
                  .isolated = !source_.isolated_tenant().empty()},
        .host = connection_.peer().name};
    sharing = {.cache = {host_, &host_->bases},
               .destination = std::make_shared<page::BaseCache::Holder>(destination),
               .fingerprinter = page::Fingerprinter(gang_.secret(), gang_.fingerprint_bytes(),
                                                    source_.isolated_tenant())};
    sharing->prover = {sharing->fingerprinter, own_name_, destination.host};
  }
  const page::HashedMemory memory{source_.table(), std::bind_front(&PageSource::read, &source_)};
  encoder_ = co_await compute().run(
      [&] { return std::make_unique<page::SimilarityEncoder>(memory, sharing); });
}

void SimilaritySender::on_reply(const CodecPolicy::Reply& reply, Priority priority) {
  if (priority == Priority::kUrgent || !connection_.is_paced()) return;
  host_->codec.on_reply(reply);
  host_->effort.on_reply(reply.pages, reply.idle_share);
}

void SimilaritySender::on_ack(const proto::PullAck& ack) {
  host_->effort.on_ack(ack.similar_bytes(), ack.plain_bytes());
}

void SimilaritySender::add_base(PageNumber page, Candidate candidate) {
  GANGWAY_CHECK(encoder_ != nullptr);
  encoder_->add_base(page, std::move(candidate));
}

bool SimilaritySender::remove_bases(std::span<const PageNumber> pages) {
  bool used = false;
  for (const PageNumber page : pages) used |= encoder_ && encoder_->remove_base(page);
  return used;
}

void SimilaritySender::on_missing_base() {
  GANGWAY_CHECK(encoder_ != nullptr);
  if (!std::exchange(missed_a_base_, true)) encoder_->erase_shared_bases();
}

}  // namespace gangway::transfer
