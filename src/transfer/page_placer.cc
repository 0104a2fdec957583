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
  dedup::DedupSession& session = *destination_.session;
  const bool crossed = written.label.origin != Origin::kRack && !written.numbers.empty();
  if (!destination_.keeper->counts_crossings()) {
    if (crossed) acknowledge(written, random_id(), size);
    return;
  }
  replication::DurabilityCallbacks callbacks;
  if (crossed) {
    callbacks = session.arrivals_log().note(
        session.gang().id(), destination_.sink.isolated_tenant(), written.pages, size.wire_bytes);
  }
  replication::Writer& writer = *session.writer();
  if (written.frame) {
    const vault::Extent extent = writer.append(*written.frame, callbacks);
    for (size_t k = 0; k < written.numbers.size(); ++k)
      stored_at.push_back(vault::Location::in(extent, k));
  }
  destination_.keeper->keep(written, stored_at);
  if (crossed) {
    note_crossing(written, size,
                  written.frame
                      ? dedup::CoreTransfer::id_of(writer.log()->id(), stored_at[0].frame())
                      : random_id(),
                  std::move(callbacks));
  }
}

void PagePlacer::note_crossing(const WrittenPages& written, PulledSize size, uint64_t frame,
                               replication::DurabilityCallbacks callbacks) const {
  dedup::DedupSession& session = *destination_.session;
  const dedup::CoreTransfer transfer{frame, written.label.origin,
                                     dedup::share_fingerprints(written.label.fingerprints)};
  session.store().core_transfers().add(transfer);
  if (!written.frame) session.records().add(transfer, std::move(callbacks));
  acknowledge(written, transfer.frame, size);
}

void PagePlacer::acknowledge(const WrittenPages& written, uint64_t transfer,
                             PulledSize size) const {
  proto::PullAck ack;
  ack.set_offer(offer_.id);
  ack.set_which(write_bitmap(written.pages.which));
  ack.set_frame(transfer);
  ack.set_origin(static_cast<uint32_t>(written.label.origin));
  if (size.plain_bytes > 0) {
    ack.set_similar_bytes(size.wire_bytes);
    ack.set_plain_bytes(size.plain_bytes);
  }
  destination_.acknowledge(ack);
}

}  // namespace gangway::transfer
