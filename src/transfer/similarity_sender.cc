#include "transfer/similarity_sender.h"

#include <cmath>

#include "dedup/tenant_secrets.h"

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

page::Effort SimilaritySender::codec() const {
  if (!gang_.compress()) return page::Effort::kNone;
  return (connection_.is_paced() ? host_->codec : codec_in_rack_).choose();
}

void SimilaritySender::expect_bulk(uint64_t cap_bits_per_second) {
  connection_.is_paced() ? host_->codec.expect_bulk(cap_bits_per_second / 8.0, now())
                         : codec_in_rack_.expect_bulk(INFINITY, now());
}

// Urgent pages are few, and must not wait for bases. Inside a rack there is no cap to save.
Task<Compression> SimilaritySender::choose(size_t pages, Priority priority) {
  if (codec() != page::Effort::kCore || !connection_.is_paced() || priority == Priority::kUrgent ||
      missed_a_base_) {
    co_return Compression{.effort = codec()};
  }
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
               .fingerprinter = dedup::fingerprinter_of(gang_, source_.isolated_tenant())};
    sharing->prover = {sharing->fingerprinter, own_name_, destination.host};
  }
  const page::HashedMemory memory{source_.table(), std::bind_front(&PageSource::read, &source_)};
  encoder_ = co_await compute().run(
      [&] { return std::make_unique<page::SimilarityEncoder>(memory, sharing); });
}

void SimilaritySender::on_reply(const CodecPolicy::Reply& reply, Priority priority) {
  if (priority == Priority::kUrgent) return;
  if (!connection_.is_paced()) return codec_in_rack_.on_reply(reply);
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
  if (!encoder_) return false;
  bool used = false;
  for (const PageNumber page : pages) used |= encoder_->remove_base(page);
  return used;
}

void SimilaritySender::on_missing_base() {
  GANGWAY_CHECK(encoder_ != nullptr);
  if (!std::exchange(missed_a_base_, true)) encoder_->erase_shared_bases();
}

}  // namespace gangway::transfer
