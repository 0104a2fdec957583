// What one end of a move may send the other: offers, pulls, pages whole or as deltas, blank
// chunks, and questions about what has crossed. HostileSource in tests/integration/agent has their
// order.
#include <numeric>

#include "dedup/core_transfer_log.h"
#include "fuzz/fuzzer.h"
#include "move/guest_pages.h"
#include "support/inert_guest.h"
#include "transfer/large_pull.h"
#include "vault/page_reader.h"

namespace gangway::fuzz {
namespace {

constexpr size_t kPages = 8;
constexpr size_t kFingerprintBytes = 4;

// Only its memory matters.
class StillGuest : public guest::InertVmm {
 public:
  explicit StillGuest(int version) {
    for (size_t i = 0; i < memory_.size(); ++i) memory_.data()[i] = 1 + i / kPageSize;
    for (size_t page = 0; page < kPages; ++page) memory_.data()[page * kPageSize] = version;
  }
  MutableBytes bytes() const override { return memory_.span(); }

 private:
  const Buffer memory_{kPages * kPageSize};
};

MutableBytes bytes_of(const guest::LocalGuest& copy) {
  return static_cast<StillGuest&>(copy.memory()).bytes();
}

std::shared_ptr<guest::LocalGuest> hashed_copy(int version) {
  const auto copy = std::make_shared<guest::LocalGuest>(
      proto::GuestDefinition(), InstanceId{1}, std::make_unique<StillGuest>(version), false);
  const auto hashes = page::hash_pages(bytes_of(*copy));
  for (PageNumber page = 0; page < kPages; ++page) copy->table().set(page, hashes[page]);
  return copy;
}

struct Ends {
  Ends() {
    std::iota(all.begin(), all.end(), 0);
    offer.pages = all;
    for (const PageNumber page : all)
      offer.fingerprints.push_back(offer.fingerprinter(source->table().digest(page)));
    for (uint64_t frame = 0; frame < 3; ++frame)
      core_transfers.add(
          {frame, vault::Origin::kCore, dedup::share_fingerprints(offer.fingerprints)});
  }
  dedup::CoreTransferLog core_transfers;
  dedup::IndexList all = dedup::IndexList(kPages);
  std::shared_ptr<guest::LocalGuest> source = hashed_copy(2);
  std::shared_ptr<guest::LocalGuest> destination = hashed_copy(1);
  move::GuestSink sink{destination};
  transfer::OfferRequest offer{.fingerprinter = {1, kFingerprintBytes, ""}};
};

Ends& ends() {
  static auto* ends = new Ends;
  return *ends;
}

// A letter for the kind of message, its length, the message, and its payload.
std::string input_of(char kind, const google::protobuf::MessageLite& body, const Buffer& payload) {
  return fmt::format("{}{}{}{}", kind, static_cast<char>(body.ByteSizeLong()),
                     body.SerializeAsString(), as_text(payload.span()));
}

// Whatever blocks the source claims to have sent, the vault must give back the page that was
// placed.
void check_as_patches(const dedup::VerifiedPages& pages) {
  const vault::Extent bases = vault::Extent::at(0, vault::kBlockSize);
  const vault::Extent stored = vault::Extent::at(bases.end(), vault::kBlockSize);
  std::vector<vault::Patch> patches;
  std::vector<vault::Location> locations;
  for (size_t k = 0; k < pages.changes.size(); ++k) {
    patches.push_back({vault::Location::in(bases, pages.which[k]), pages.changes[k]});
    locations.push_back(vault::Location::in(stored, k));
  }
  const auto frames = [&](vault::Extent extent) -> Task<vault::Frame::Contents> {
    if (extent == bases)
      co_return vault::Frame::Contents{vault::Kind::kPages, kPages,
                                       Buffer::copy_of(bytes_of(*ends().destination))};
    co_return vault::Frame::Contents{vault::Kind::kPatches, patches.size(),
                                     vault::write_patches(patches, pages.bytes.span())};
  };
  const Buffer read(pages.bytes.size());
  run([&]() -> Task<> {
    GANGWAY_CHECK(
        !co_await try_await(vault::read_pages(locations, read.span(), frames, Priority::kNormal)));
  });
  GANGWAY_CHECK(std::ranges::equal(read.span(), pages.bytes.span()));
}

}  // namespace

std::vector<std::string> seeds() {
  proto::Offer offer;
  transfer::write_runs(ends().all, *offer.mutable_pages());
  offer.set_fingerprints(
      transfer::write_fingerprints(ends().offer.fingerprints, kFingerprintBytes));
  const auto pull = transfer::encode_pull(ends().sink, ends().offer, ends().all,
                                          /*allow_deltas=*/true, page::BlockHasher(1));
  const auto pulled = transfer::encode_pages(*move::as_source(ends().source), ends().all, pull.body,
                                             pull.payload.span(),
                                             /*no_delta=*/{0, 1}, {}, page::BlockHasher(1))
                          .reply;
  const auto in_frames = transfer::encode_in_frames(*move::as_source(ends().source), ends().all,
                                                    ends().all, page::Effort::kLeast)
                             .reply;
  proto::BeginMove begin;
  begin.set_zero_chunks(transfer::write_bitmap({0}));
  proto::PullAck ack;
  ack.set_which(transfer::write_bitmap(ends().all));
  proto::ListCoreTransfers list;
  list.set_cursor(1);
  list.add_only(2);
  return {input_of('o', offer, {}),
          input_of('p', pull.body, pull.payload),
          input_of('r', pulled.body, pulled.payload),
          input_of('r', in_frames.body, in_frames.payload),
          input_of('b', begin, {}),
          input_of('l', ack, {}),
          input_of('c', list, {})};
}

void try_input(Bytes input) {
  if (input.size() < 2 || input.size() - 2 < input[1]) return;
  const std::string body(as_text(input.subspan(2, input[1])));
  const Buffer payload = Buffer::copy_of(input.subspan(2 + input[1]));
  if (proto::Offer offer; input[0] == 'o' && offer.ParseFromString(body)) {
    const auto pages = transfer::read_runs(offer.pages(), kPages, transfer::kMaxPagesInOffer);
    for (const PageNumber page : pages) GANGWAY_CHECK(page < kPages);
    transfer::read_fingerprints(offer.fingerprints(), kFingerprintBytes, pages.size(),
                                ends().offer.fingerprinter);
  }
  if (proto::Pull pull; input[0] == 'p' && pull.ParseFromString(body)) {
    transfer::encode_pages(*move::as_source(ends().source), ends().all, pull, payload.span(), {},
                           {.effort = page::Effort::kNone}, page::BlockHasher(1));
  }
  if (proto::Pulled pulled; input[0] == 'r' && pulled.ParseFromString(body)) {
    const page::HashedMemory sink{ends().sink.table(),
                                  std::bind_front(&transfer::PageSink::read, &ends().sink)};
    std::vector<transfer::PulledPages> parts;
    for (const auto& frame : transfer::split_into_frames({pulled, payload}, kPages)) {
      std::ranges::move(
          transfer::decode_pages(sink, ends().offer, ends().all, frame, std::nullopt).parts,
          std::back_inserter(parts));
    }
    for (const auto& crossed : parts) {
      for (size_t i = 0; i < crossed.pages.size(); ++i) {
        const Bytes original = page::page_at(bytes_of(*ends().source), crossed.pages.which[i]);
        GANGWAY_CHECK(std::ranges::equal(crossed.pages[i], original));
      }
      if (!crossed.pages.changes.empty()) check_as_patches(crossed.pages);
    }
  }
  if (proto::BeginMove begin; input[0] == 'b' && begin.ParseFromString(body)) {
    guest::LocalGuest& copy = *ends().destination;
    run([&] { return copy.prefault(transfer::read_bitmap(begin.zero_chunks(), copy.chunks())); });
  }
  if (proto::PullAck ack; input[0] == 'l' && ack.ParseFromString(body)) {
    for (const uint32_t i : transfer::read_bitmap(ack.which(), kPages)) GANGWAY_CHECK(i < kPages);
  }
  if (proto::ListCoreTransfers list; input[0] == 'c' && list.ParseFromString(body)) {
    GANGWAY_CHECK(ends().core_transfers.list(list).cursor() == 0);
  }
}

}  // namespace gangway::fuzz
