#include "dedup/record_writer.h"

#include "net/parse.h"

namespace gangway::dedup {

using replication::DurabilityCallbacks;

// A record that still waits is lost with this daemon. So it waits only if another has just gone.
constexpr Duration kBetweenRecords = 10ms;
constexpr int kMaxTransfersInRecord = 256;

void RecordWriter::add(const CoreTransfer& transfer, DurabilityCallbacks callbacks) {
  proto::CoreTransfers::Frame& frame = *waiting_.add_frames();
  frame.set_id(transfer.frame);
  frame.set_origin(static_cast<uint32_t>(transfer.origin));
  frame.mutable_fingerprints()->Assign(transfer.fingerprints->begin(),
                                       transfer.fingerprints->end());
  if (callbacks.replicated) callbacks_.push_back(std::move(callbacks));
  if (waiting_.frames_size() == kMaxTransfersInRecord || now() >= next_record_at_) flush();
  if (waiting_.frames_size() != 1) return;
  spawn("recording core transfers", [self = shared_from_this()]() -> Task<> {
    co_await sleep(self->next_record_at_ - now());
    self->flush();
  });
}

void RecordWriter::flush() {
  if (waiting_.frames().empty()) return;
  next_record_at_ = now() + kBetweenRecords;
  const std::string plain = std::exchange(waiting_, {}).SerializeAsString();
  const auto all =
      std::make_shared<std::vector<DurabilityCallbacks>>(std::exchange(callbacks_, {}));
  const auto call_each = [all](auto callback) {
    for (const DurabilityCallbacks& each : *all) (each.*callback)();
  };
  writer_->append(vault::Frame::make(writer_->log()->key(), {.kind = vault::Kind::kRecord},
                                     as_bytes(plain), plain.size()),
                  {.replicated = std::bind_front(call_each, &DurabilityCallbacks::replicated),
                   .synced = std::bind_front(call_each, &DurabilityCallbacks::synced)});
}

RecordWriter::Record RecordWriter::read(const vault::Frame::Contents& record) {
  constexpr size_t kMaxBytes = kMaxTransfersInRecord * vault::kBlockSize;
  proto::CoreTransfers listed;
  if (record.plain.size() > kMaxBytes ||
      !net::parse_from_peer(std::string(as_text(record.plain.span())), listed) ||
      listed.frames_size() > kMaxTransfersInRecord) {
    throw Error(Error::kCorrupt, "a record of core transfers is malformed");
  }
  std::vector<CoreTransfer> transfers;
  for (const proto::CoreTransfers::Frame& frame : listed.frames()) {
    transfers.push_back(
        {frame.id(), static_cast<vault::Origin>(frame.origin()),
         share_fingerprints({frame.fingerprints().begin(), frame.fingerprints().end()})});
  }
  return {std::move(transfers), {listed.tenant_secrets().begin(), listed.tenant_secrets().end()}};
}

}  // namespace gangway::dedup
