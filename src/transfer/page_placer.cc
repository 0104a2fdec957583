#include "transfer/page_placer.h"

namespace gangway::transfer {

using vault::Origin;

PagePlacer::PagePlacer(Destination& destination, const OfferRequest& offer)
    : destination_(destination), offer_(offer), key_(destination.session->writer()->log()->key()) {}

PagePlacer::Written PagePlacer::write(dedup::VerifiedPages pages,
                                      std::optional<Origin> store_as) const {
  const std::vector<PageNumber> numbers = select(offer_.pages, pages.which);
  destination_.sink.write(numbers, pages.bytes.span(), pages.hashes);
  Written written;
  if (store_as && pages.size() > 0) {
    written.label = {.origin = *store_as, .fingerprints = select(offer_.fingerprints, pages.which)};
    // Nobody else changes the image's entries for these pages while their offer is open.
    for (size_t k = 0; k < pages.changes.size(); ++k) {
      written.patches.push_back(destination_.image.patch_for(numbers[k], pages.changes[k]));
      written.label.kind = vault::Kind::kPatches;
    }
    const Buffer plain = written.patches.empty()
                             ? pages.bytes
                             : vault::write_patches(written.patches, pages.bytes.span());
    if (pages.packed.empty()) pages.packed = page::compress(plain, page::Effort::kQuick);
    written.frame = vault::Frame::make(key_, written.label, pages.packed.span(), plain.size());
  }
  pages.bytes = pages.packed = {};
  written.pages = std::move(pages);
  return written;
}

void PagePlacer::record(const Written& written, PulledSize size) {
  check_on_loop();
  if (!written.frame) return;
  dedup::DedupSession& session = *destination_.session;
  const dedup::VerifiedPages& pages = written.pages;
  const bool crossed = written.label.origin != Origin::kRack;
  replication::DurabilityCallbacks callbacks;
  if (crossed) {
    callbacks = session.arrivals_log().note(
        session.gang().id(), destination_.sink.isolated_tenant(), pages, size.wire_bytes);
  }
  replication::Writer& writer = *session.writer();
  const vault::Extent extent = writer.append(*written.frame, std::move(callbacks));
  if (crossed && !destination_.puller) {
    proto::PullAck ack;
    ack.set_offer(offer_.id);
    ack.set_which(write_bitmap(pages.which));
    ack.set_frame(dedup::CoreTransfer::id_of(key_.log, extent));
    ack.set_origin(static_cast<uint32_t>(written.label.origin));
    if (size.plain_bytes > 0) {
      ack.set_similar_bytes(size.wire_bytes);
      ack.set_plain_bytes(size.plain_bytes);
    }
    destination_.source->tell(ack);
  }
  const std::vector<PageNumber> numbers = select(offer_.pages, pages.which);
  if (session.is_sharing()) {
    session.store().add_own(writer.log(), extent, written.label, pages.hashes,
                            destination_.resident, numbers, destination_.tenant);
  }
  for (size_t k = 0; k < pages.size(); ++k) {
    destination_.image.set(numbers[k], vault::Location::in(extent, k),
                           written.patches.empty() ? vault::Patch() : written.patches[k]);
  }
}

void PagePlacer::record_stored(const Written& written, std::span<const vault::Location> locations) {
  check_on_loop();
  for (const uint32_t i : written.pages.which) {
    GANGWAY_CHECK(locations[i]);
    destination_.image.set(offer_.pages[i], locations[i]);
    destination_.session->store().note_placed(offer_.fingerprints[i], destination_.resident,
                                              offer_.pages[i]);
  }
}

}  // namespace gangway::transfer
