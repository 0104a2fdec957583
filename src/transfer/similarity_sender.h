#pragma once

#include "net/connection.h"
#include "proto/move.pb.h"
#include "transfer/page_codec.h"
#include "transfer/sender_context.h"

namespace gangway::transfer {

// Decides which pulls of one transfer are compressed against bases, and keeps track of the bases
// that the destination has. Loop only.
class SimilaritySender {
 public:
  using Candidate = page::SimilarityEncoder::Candidate;

  // The source, the gang and the connection must outlive it.
  SimilaritySender(const PageSource& source, const proto::Gang& gang, std::string own_name,
                   const net::Connection& connection, std::shared_ptr<SenderContext> host);

  void expect_bulk(uint64_t cap_bits_per_second);  // as CodecPolicy does
  page::Effort codec() const;                      // for pages that go without bases
  // For a pull of that many pages.
  Task<Compression> choose(size_t pages, Priority priority);
  void on_reply(const CodecPolicy::Reply& reply, Priority priority);
  void on_ack(const proto::PullAck& ack);
  void add_base(PageNumber page, Candidate candidate);
  // The same as SimilarityEncoder::remove_base, for several.
  bool remove_bases(std::span<const PageNumber> pages);
  // The destination lacked a base. That takes a failure, so this transfer uses no more of them.
  void on_missing_base();

 private:
  Task<> make_encoder();

  const PageSource& source_;
  const proto::Gang& gang_;
  const std::string own_name_;
  const net::Connection& connection_;
  const std::shared_ptr<SenderContext> host_;
  std::unique_ptr<page::SimilarityEncoder> encoder_;  // made when it is first needed
  Semaphore making_encoder_;
  CodecPolicy codec_in_rack_;  // no cap applies there, so the host's says nothing
  bool missed_a_base_ = false;
};

}  // namespace gangway::transfer
