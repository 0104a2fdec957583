#include "transfer/page_placer.h"

namespace gangway::transfer {

using vault::Origin;

WrittenPages PagePlacer::write(dedup::VerifiedPages pages, std::optional<Origin> origin) const {
  WrittenPages written{.numbers = select(offer_.pages, pages.which),
                       .label = {.origin = origin.value_or(Origin::kRack),
                                 .fingerprints = select(offer_.fingerprints, pages.which)}};
  destination_.sink.write(written.numbers, pages.bytes.span(), pages.hashes);
  written.pages = std::move(pages);
  if (origin && !written.numbers.empty()) destination_.keeper->prepare(written);
  written.pages.bytes = written.pages.packed = {};
  return written;
}

void PagePlacer::record(WrittenPages& written, PulledSize size,
                        std::vector<vault::Location> stored_at) {
  check_on_loop();
  if (written.frame) {
    const vault::Extent extent = written.label.origin == Origin::kRack
                                     ? destination_.session->writer()->append(*written.frame)
                                     : append_crossed(written, size);
    stored_at.reserve(written.numbers.size());
    for (size_t k = 0; k < written.numbers.size(); ++k)
      stored_at.push_back(vault::Location::in(extent, k));
  }
  destination_.keeper->keep(written, stored_at);
}

vault::Extent PagePlacer::append_crossed(const WrittenPages& written, PulledSize size) {
  dedup::DedupSession& session = *destination_.session;
  auto callbacks = session.arrivals_log().note(
      session.gang().id(), destination_.sink.isolated_tenant(), written.pages, size.wire_bytes);
  replication::Writer& writer = *session.writer();
  const vault::Extent extent = writer.append(*written.frame, std::move(callbacks));
  const uint64_t id = dedup::CoreTransfer::id_of(writer.log()->id(), extent);
  session.store().core_transfers().add(
      {id, written.label.origin, dedup::share_fingerprints(written.label.fingerprints)});
  if (destination_.puller) return extent;
  proto::PullAck ack;
  ack.set_offer(offer_.id);
  ack.set_which(write_bitmap(written.pages.which));
  ack.set_frame(id);
  ack.set_origin(static_cast<uint32_t>(written.label.origin));
  if (size.plain_bytes > 0) {
    ack.set_similar_bytes(size.wire_bytes);
    ack.set_plain_bytes(size.plain_bytes);
  }
  destination_.source->tell(ack);
  return extent;
}

}  // namespace gangway::transfer
