#include "agent/images/off_rack_copy.h"

#include <spdlog/spdlog.h>

#include "ledger/rules/fetches.h"
#include "proto/replica.pb.h"
#include "transfer/buffer_sink.h"
#include "transfer/page_codec.h"
#include "transfer/page_receiver.h"

namespace gangway::agent {
namespace {

// A frame must keep its size, since the image's maps name its extent. One of the efforts made it.
// The last try is for a frame that another version of zstd has made.
vault::Frame make_to_fit(const vault::LogKey& key, const vault::Frame::Label& label,
                         const Buffer& plain) {
  constexpr int kThoroughLevel = 19;
  const auto make = [&](const Buffer& packed) {
    return vault::Frame::make(key, label, packed.span(), plain.size());
  };
  for (const page::Effort effort : {page::Effort::kCore, page::Effort::kQuick}) {
    vault::Frame frame = make(page::compress(plain, effort));
    if (frame.bytes().size() == label.size) return frame;
  }
  vault::Frame frame = make(page::compress_with_prefix(plain.span(), 0, kThoroughLevel));
  if (frame.bytes().size() == label.size) return frame;
  throw Error(Error::kFailed, "its pages do not compress to its size");
}

}  // namespace

Task<std::optional<vault::Frame>> OffRackCopy::rebuild(net::ConnectionPtr holder,
                                                       proto::GetFrame frame) {
  std::optional<vault::Frame> rebuilt;
  if (session_->stopped()) co_return rebuilt;
  if (const auto error = co_await try_await(receive(holder, std::move(frame)), rebuilt))
    spdlog::warn("a frame is copied whole: {}: guest={}", error->what(), guest_.name());
  co_return rebuilt;
}

Task<std::optional<vault::Frame>> OffRackCopy::receive(net::ConnectionPtr holder,
                                                       proto::GetFrame frame) {
  proto::OfferFrame request;
  *request.mutable_frame() = frame;
  request.set_drain(session_->gang().id());
  auto offered = co_await holder->call<proto::FrameOffered>(request, 10min);
  vault::Frame::Label label{.fingerprints = {offered.label().begin(), offered.label().end()},
                            .size = vault::Extent{frame.extent()}.size()};
  if (label.fingerprints.empty() || label.fingerprints.size() > vault::kMaxPagesInFrame)
    co_return std::nullopt;

  transfer::BufferSink sink(ledger::dedup_domain_of(guest_), label.fingerprints.size());
  transfer::PageReceiver receiver(session_, sink, transfer::Keeping::kCache, holder,
                                  "guest=" + guest_.name());
  const auto pull_from_frame =
      [&](const proto::Pull& pull) -> Task<net::WithPayload<proto::Pulled>> {
    proto::PullFromFrame from_frame;
    *from_frame.mutable_frame() = frame;
    from_frame.set_wanted(pull.wanted());
    from_frame.set_offer(pull.offer());
    from_frame.set_attempt(request.attempt());
    auto reply = co_await holder->call_with<proto::Pulled>(from_frame, {}, 10min);
    pages_pulled_ += transfer::read_bitmap(pull.wanted(), label.fingerprints.size()).size();
    co_return reply;
  };
  const auto acknowledge = [&](const proto::PullAck& ack) {
    proto::FramePullAck message;
    *message.mutable_ack() = ack;
    holder->tell(message);
  };
  receiver.pull_with({pull_from_frame, acknowledge});
  while ((co_await receiver.accept(offered.offer())).check() != offered.check()) {
    request.set_attempt(request.attempt() + 1);  // two pages have one fingerprint
    if (request.attempt() == page::Fingerprinter::kMaxAttempts)
      throw Error(Error::kCorrupt, "its pages keep differing from those that were offered");
    offered = co_await holder->call<proto::FrameOffered>(request, 10min);
  }

  co_return co_await compute().run([&] {
    if (offered.patch_headers().empty()) return make_to_fit(key_, label, sink.bytes());
    label.kind = vault::Kind::kPatches;
    const auto patches =
        vault::read_patch_headers(as_bytes(offered.patch_headers()), label.fingerprints.size());
    return make_to_fit(key_, label, vault::write_patches(patches, sink.bytes().span()));
  });
}

}  // namespace gangway::agent
