#include "replication/service.h"

#include <algorithm>

#include "base/pool.h"
#include "ledger/rules/proofs.h"
#include "rack/pacer.h"
#include "replication/allowance.h"
#include "replication/mirror_shares.h"
#include "replication/read_permit.h"

namespace gangway::replication {
namespace {

using net::Allow;
using net::Call;

constexpr size_t kMaxPagesInRead = 1024;
// Two holders that lack the same frame would otherwise keep each other checking, and so could a
// hostile reader.
constexpr Duration kBetweenChecks = 10min;

// An export makes many calls about one image.
struct OpenImage {
  std::string identity;
  std::shared_ptr<const Image> image;
};

Task<> require_writer(rack::Member& member, MirrorShares& shares, const auto& request,
                      const std::string& caller) {
  if (!ledger::is_log_of(request.log(), request.gang(), caller)) {
    throw Error(Error::kDenied, "{} does not write log {:016x}", caller, request.log());
  }
  co_await member.permissions().get(request.gang());
  shares.keep_only([&](auto& gang) { return member.permissions().last(gang) != nullptr; });
  shares.add_log(request.gang(), caller, request.log());
}

Task<> note_allowances(rack::Member& member, MirrorShares& shares, const proto::PutFrame& request,
                       const std::string& writer) {
  std::string key;
  const auto find_key = [&](const proto::GangAccess& access) {
    const auto host = std::ranges::find(access.hosts(), writer, &proto::GangAccess::Host::name);
    if (host != access.hosts().end()) key = host->ticket_key();
    return !key.empty();
  };
  find_key(*co_await member.permissions().get(request.gang(), find_key));
  for (const proto::Allowance& allowance : request.allowances()) {
    if (is_genuine(allowance, key))
      shares.allow(request.gang(), writer, allowance.transfer(), allowance.bytes());
  }
}

void require_room(const Vault& vault, MirrorShares& shares, const std::string& gang,
                  const std::string& writer) {
  if (shares.has_room(gang, writer, [&] { return vault.free_bytes(); })) return;
  throw Error(Error::kNoRoom, "{} has had its share of this vault, whose disk has only {} left",
              writer, format_bytes(vault.free_bytes()));
}

// Each log takes a descriptor, and a neighbour starts one only for a new gang or after a restart.
std::shared_ptr<Log> mirror_log(Vault& vault, const std::string& gang, LogId id) {
  constexpr size_t kMaxLogs = 16384;
  return vault.size() >= kMaxLogs ? vault.find(gang, id) : vault.log(gang, id);
}

// A host that the leader has lost may add pages only after it has joined again. Otherwise a count
// of resends could miss those pages without knowing it.
Task<> require_announced(rack::Member& member, const std::string& gang, const std::string& host) {
  const auto is_announced = [&] {
    return member.find_host(host) != nullptr &&
           std::ranges::count(member.view().gangs(), gang, &proto::Gang::id) != 0;
  };
  if (!co_await member.changed().until(is_announced, now() + member.network().failure_timeout())) {
    throw Error(Error::kConflict, "the rack's leader has lost {}, or has not announced its drain",
                host);
  }
}

Task<std::shared_ptr<const Image>> open_for(net::Connection& reader, Vault& vault,
                                            const proto::Image& wanted) {
  const std::string identity = fmt::format("{}/{}", wanted.log(), wanted.manifest());
  if (const auto& last = reader.state<OpenImage>(); last.identity == identity) co_return last.image;
  auto image = std::make_shared<const Image>(
      co_await Image::open(wanted, Image::frames_of(vault.find(wanted))));
  reader.state<OpenImage>() = {identity, image};
  co_return image;
}

// Reads a frame for another host, which checks it too. If it is bad, this host checks its own
// images.
Task<Buffer> read_and_check(Vault& vault, std::shared_ptr<Log> log, Extent extent,
                            Time& next_check) {
  Buffer bytes;
  const auto unread = co_await try_await(log->read_unchecked(extent), bytes);
  std::optional<Error> error = unread;
  const vault::LogKey key = log->key();
  const auto check = [&] { Frame::check(key, bytes); };
  if (!error && key.cipher) error = co_await try_await(compute().run(check));
  if (error && error->kind() == Error::kCorrupt && now() >= next_check) {
    next_check = now() + kBetweenChecks;
    vault.note_damage();
  }
  if (unread) throw Error(*unread);
  co_return bytes;
}

}  // namespace

void serve(Vault& vault, rack::Member& member, FrameListener listener) {
  net::Router& router = member.network().router();
  const auto reading = std::make_shared<Semaphore>(16);
  const auto next_check = std::make_shared<Time>(Time::min());
  const auto shares = std::make_shared<MirrorShares>();

  router.on<proto::PutFrame>(
      Allow::kOwnRack, [&, listener, shares](auto& request, Call& call) -> Task<proto::FramePut> {
        co_await require_writer(member, *shares, request, call.caller().name);
        co_await require_announced(member, request.gang(), call.caller().name);
        co_await unlock(vault, member.ledger(), request.gang());
        const auto log = mirror_log(vault, request.gang(), request.log());
        const Extent extent{request.extent()};
        const Frame frame = Frame::check(log->key(), call.payload);
        if (extent != Extent::at(extent.offset(), frame.bytes().size()) ||
            extent.end() > vault::kMaxLogBytes) {
          throw Error(Error::kInvalid, "malformed extent");
        }
        if (!request.allowances().empty())
          co_await note_allowances(member, *shares, request, call.caller().name);
        add_peer(*log, call.connection);
        co_await log->wait_for_capacity();
        if (!log->was_put(extent)) {
          require_room(vault, *shares, request.gang(), call.caller().name);
          shares->add_frame(request.gang(), call.caller().name, extent);
        }
        if (!co_await log->put_if_vacant(extent, frame)) {
          throw Error(Error::kDenied, "another frame overlaps that extent");
        }
        co_await require_announced(member, request.gang(), call.caller().name);  // as it listens
        co_await listener(log, extent, *Frame::read_label(log->key(), frame.bytes().span()));
        proto::FramePut reply;
        reply.set_is_recovering(vault.disk().is_recovering());
        co_return reply;
      });

  router.on<proto::SyncLog>(Allow::kOwnRack,
                            [&, shares](auto& request, Call& call) -> Task<proto::Done> {
                              co_await require_writer(member, *shares, request, call.caller().name);
                              const auto log = mirror_log(vault, request.gang(), request.log());
                              co_await log->sync();
                              co_return proto::Done();
                            });

  router.on<proto::GetFrame>(
      Allow::kHosts, [&, reading, next_check](auto& request, Call& call) -> Task<proto::Done> {
        const auto permit = co_await ReadPermit::get(vault, member, *call.connection, request);
        const auto log = vault.find(request.gang(), request.log());
        const Extent extent{request.extent()};
        const bool should_be_here = permit && permit->is_counted_as_whole();
        Buffer frame;
        const auto read = [&]() -> Task<> {
          const Semaphore::Permit turn = co_await reading->acquire();
          if (should_be_here) {
            frame = co_await read_and_check(vault, log, extent, *next_check);
          } else {
            frame = co_await log->read_unchecked(extent);
          }
        };
        const bool is_recovery = permit && permit->is_for_recovery();
        co_await (is_recovery ? vault.disk().for_recovery(read()) : read());
        // Only now, since a holder that lacks a frame must say so even if it cannot open the image.
        if (permit) co_await permit->require(extent);
        if (is_recovery && call.caller().rack == member.rack()) vault.disk().note_recovery();
        rack::Pacer::attach(member, *call.connection)->set_urgency(proto::AskGrant::RECOVERY);
        call.reply_payload = std::move(frame);
        co_return proto::Done();
      });

  router.on<proto::ReadImage>(
      Allow::kControl, [&, reading](auto& request, Call& call) -> Task<proto::ImagePages> {
        rack::Pacer::attach(member, *call.connection, request.to_rack());
        const Semaphore::Permit permit = co_await reading->acquire();
        const auto image = co_await open_for(*call.connection, vault, request.image());
        const size_t first = std::min<size_t>(request.first_page(), image->pages());
        const size_t pages =
            std::min<size_t>({request.pages(), kMaxPagesInRead, image->pages() - first});
        call.reply_payload = Buffer(pages * kPageSize);
        std::ranges::fill(call.reply_payload.span(), 0);
        if (const auto error = co_await try_await(image->read(first, call.reply_payload.span()))) {
          if (error->kind() == Error::kCorrupt) vault.note_damage();  // so that it is repaired
          throw Error(*error);
        }
        proto::ImagePages reply;
        reply.set_total_pages(image->pages());
        if (first + pages == image->pages()) reply.set_device_state(image->device_state());
        co_return reply;
      });
}

}  // namespace gangway::replication
