#include "agent/images/off_rack_holder.h"

#include <numeric>

#include "dedup/tenant_secrets.h"
#include "ledger/rules/proofs.h"
#include "page/compression.h"
#include "page/digest_table.h"
#include "proto/replica.pb.h"
#include "rack/pacer.h"
#include "replication/allowance.h"
#include "replication/read_permit.h"
#include "transfer/wire.h"

namespace gangway::agent {
namespace {

using replication::ReadPermit;

constexpr size_t kReadsAtOnce = 16;

struct OpenFrame {
  std::shared_ptr<ReadPermit> permit;
  vault::Frame::Label label;
  Buffer patch_headers;
  Buffer pages;
};

// The pages of one offer that have been pulled, and not yet acknowledged.
struct Unacknowledged {
  std::string drain;
  std::map<uint32_t, page::Fingerprint> pages;  // by their place in the frame
};
using UnacknowledgedByOffer = std::map<uint64_t, Unacknowledged>;  // a connection's state

class Holder {
 public:
  Holder(vault::Vault& vault, rack::Member& member, dedup::SentLog& sent_log)
      : vault_(vault), member_(member), sent_log_(sent_log) {}

  Task<proto::FrameOffered> offer(const proto::OfferFrame& request, net::Call& call);
  Task<proto::Pulled> answer(const proto::PullFromFrame& request, net::Call& call);
  Task<proto::Done> note(const proto::FramePullAck& message, net::Call& call);

 private:
  Task<OpenFrame> open(const proto::GetFrame& request, net::Connection& reader);
  Task<proto::Gang> terms_of(const proto::HostAssignments::OffRackCopy& copy, uint32_t attempt);

  vault::Vault& vault_;
  rack::Member& member_;
  dedup::SentLog& sent_log_;
  Semaphore reading_{kReadsAtOnce};
};

Task<OpenFrame> Holder::open(const proto::GetFrame& request, net::Connection& reader) {
  OpenFrame opened{.permit = co_await ReadPermit::get(vault_, member_, reader, request)};
  if (!opened.permit) throw Error(Error::kDenied, "a log's peers copy its frames as they are");
  const vault::Extent extent{request.extent()};
  co_await opened.permit->require(extent);
  rack::Pacer::attach(member_, reader)->set_urgency(proto::AskGrant::RECOVERY);

  const Semaphore::Permit turn = co_await reading_.acquire();
  const auto log = vault_.find(request.gang(), request.log());
  const vault::Frame frame = co_await log->read(extent);
  opened.label = *vault::Frame::read_label(log->key(), frame.bytes().span());
  if (opened.label.kind == vault::Kind::kPatches)
    opened.patch_headers = vault::patch_headers_of(frame.unpack());
  std::vector<vault::Location> locations;
  locations.reserve(frame.pages());
  for (size_t slot = 0; slot < frame.pages(); ++slot)
    locations.push_back(vault::Location::in(extent, slot));
  const auto contents_of = [&](vault::Extent each) -> Task<vault::Frame::Contents> {
    if (each == extent) co_return co_await compute().run([&] { return frame.unpack(); });
    co_await opened.permit->require(each);
    co_return co_await log->unpack(each, Priority::kNormal);
  };
  opened.pages = Buffer(locations.size() * kPageSize);
  co_await vault::read_pages(locations, opened.pages.span(), contents_of, Priority::kNormal);
  co_return opened;
}

Task<proto::Gang> Holder::terms_of(const proto::HostAssignments::OffRackCopy& copy,
                                   uint32_t attempt) {
  if (copy.drain().empty() || attempt >= page::Fingerprinter::kMaxAttempts)
    throw Error(Error::kDenied, "no drain sends such a replica");
  co_return co_await dedup::terms_for(member_.permissions(), copy.drain(), copy.dedup_domain());
}

Task<proto::FrameOffered> Holder::offer(const proto::OfferFrame& request, net::Call& call) {
  const OpenFrame frame = co_await open(request.frame(), *call.connection);
  const proto::HostAssignments::OffRackCopy& copy = frame.permit->off_rack_copy();
  if (copy.drain() != request.drain())
    throw Error(Error::kDenied, "that drain sends no such replica to {}", call.caller().name);
  const proto::Gang gang = co_await terms_of(copy, request.attempt());
  const page::Fingerprinter fingerprinter =
      dedup::fingerprinter_of(gang, copy.dedup_domain(), request.attempt());
  const page::Prover prover(fingerprinter, member_.name(), call.caller().name);
  const auto hashes = co_await compute().run([&] { return page::hash_pages(frame.pages.span()); });

  proto::FrameOffered reply;
  proto::Offer& offer = *reply.mutable_offer();
  page::DigestTable table(hashes.size());
  std::vector<PageNumber> pages(hashes.size());
  std::iota(pages.begin(), pages.end(), 0);
  std::vector<page::Fingerprint> fingerprints;
  for (const PageNumber page : pages) {
    table.set(page, hashes[page]);
    fingerprints.push_back(fingerprinter(hashes[page].digest));
    offer.add_proofs(prover(hashes[page].digest));
  }
  transfer::write_runs(pages, *offer.mutable_pages());
  offer.set_fingerprints(transfer::write_fingerprints(fingerprints, gang.fingerprint_bytes()));
  offer.set_id(random_id());
  offer.set_attempt(request.attempt());
  offer.set_ticket(ledger::make_ticket(copy.ticket_key(), fingerprinter.seed(), fingerprints));
  *offer.mutable_allowance() = replication::make_allowance(
      copy.ticket_key(),
      page::hash_text(std::to_string(request.frame().extent()), request.frame().log()),
      replication::log_bytes_for(pages.size()));
  reply.set_check(table.check(pages).bytes.data(), transfer::kCheckBytes);
  reply.mutable_label()->Assign(frame.label.fingerprints.begin(), frame.label.fingerprints.end());
  reply.set_patch_headers(std::string(as_text(frame.patch_headers.span())));
  co_return reply;
}

Task<proto::Pulled> Holder::answer(const proto::PullFromFrame& request, net::Call& call) {
  const OpenFrame frame = co_await open(request.frame(), *call.connection);
  const proto::HostAssignments::OffRackCopy& copy = frame.permit->off_rack_copy();
  const page::Fingerprinter fingerprinter = dedup::fingerprinter_of(
      co_await terms_of(copy, request.attempt()), copy.dedup_domain(), request.attempt());
  const auto wanted = transfer::read_bitmap(request.wanted(), frame.pages.size() / kPageSize);
  std::vector<page::Fingerprint> fingerprints;
  call.reply_payload = co_await compute().run([&] {
    const Buffer plain(wanted.size() * kPageSize);
    for (size_t k = 0; k < wanted.size(); ++k)
      page::copy_page(page::page_at(frame.pages.span(), wanted[k]), page::page_at(plain.span(), k));
    for (const auto& hash : page::hash_pages(plain.span()))
      fingerprints.push_back(fingerprinter(hash.digest));
    return page::compress(plain, page::Effort::kCore);
  });
  if (call.caller().rack != member_.network().identity().rack) {
    Unacknowledged& open = call.connection->state<UnacknowledgedByOffer>()[request.offer()];
    open.drain = copy.drain();
    for (size_t k = 0; k < wanted.size(); ++k) open.pages[wanted[k]] = fingerprints[k];
    sent_log_.note_replica_sent(copy.drain(), call.caller().rack, wanted.size());
  }
  proto::Pulled reply;
  reply.set_whole(request.wanted());
  reply.set_whole_bytes(call.reply_payload.size());
  co_return reply;
}

Task<proto::Done> Holder::note(const proto::FramePullAck& message, net::Call& call) {
  const proto::PullAck& ack = message.ack();
  auto& offers = call.connection->state<UnacknowledgedByOffer>();
  const auto open = offers.find(ack.offer());
  if (open == offers.end()) throw Error(Error::kInvalid, "nothing of that offer was pulled");
  std::vector<page::Fingerprint> arrived;
  for (const uint32_t i : transfer::read_bitmap(ack.which(), vault::kMaxPagesInFrame)) {
    if (const auto page = open->second.pages.extract(i)) arrived.push_back(page.mapped());
  }
  if (arrived.empty()) throw Error(Error::kInvalid, "none of those pages was pulled");
  sent_log_.note_replica_arrived(open->second.drain, call.caller().rack,
                                 {ack.frame(), static_cast<vault::Origin>(ack.origin()),
                                  dedup::share_fingerprints(std::move(arrived))});
  if (open->second.pages.empty()) offers.erase(open);
  co_return proto::Done();
}

}  // namespace

void serve_off_rack_copies(vault::Vault& vault, rack::Member& member, dedup::SentLog& sent_log) {
  const auto holder = std::make_shared<Holder>(vault, member, sent_log);
  net::Router& router = member.network().router();
  router.on<proto::OfferFrame>(net::Allow::kHosts, std::bind_front(&Holder::offer, holder));
  router.on<proto::PullFromFrame>(net::Allow::kHosts, std::bind_front(&Holder::answer, holder));
  router.on<proto::FramePullAck>(net::Allow::kHosts, std::bind_front(&Holder::note, holder));
}

}  // namespace gangway::agent
