#include "agent/full_packets.h"

#include "proto/doctor.pb.h"
#include "rack/pacer.h"

namespace gangway::agent {
namespace {

// Several times a handshake, since the other side's half of it is charged only afterwards.
constexpr size_t kHandshakeGrant = 16 * kKiB;
constexpr size_t kHandshakeBytes = 4 * kKiB;
constexpr size_t kEthernetHeader = 14;  // which an MTU does not count

// Gives all that is wanted at once, after it has paid for that with as many grants as it takes.
// Under a low cap, one grant is smaller than a jumbo frame.
class PaidAhead : public net::Pacer {
 public:
  PaidAhead(rack::Member& member, const std::string& rack, Time deadline)
      : pacer_(std::make_shared<rack::Pacer>(member, rack)),
        lack_(fmt::format("the leader of rack {} gets no grant for traffic to {}", member.rack(),
                          rack.empty() ? "the control hosts" : "rack " + rack)),
        deadline_(deadline) {}
  ~PaidAhead() override { close(); }

  Task<size_t> acquire(size_t wanted) override {
    const auto granted = std::make_shared<size_t>(0);
    const auto changed = std::make_shared<CondVar>();
    const auto gather = [=, pacer = pacer_]() -> Task<> {
      while (*granted < wanted) {
        const size_t bytes = co_await pacer->acquire(wanted - *granted);
        *granted += bytes;
        pacer->delivered(bytes, 0, 0);
      }
      changed->notify();
    };
    spawn("asking for a grant", [gather]() -> Task<> { co_await try_await(gather()); });
    if (co_await changed->until([&] { return *granted >= wanted; }, deadline_)) co_return wanted;
    throw Error(Error::kUnknown, "{}", lack_);
  }
  void delivered(size_t /*bytes*/, size_t extra, size_t returned) override {
    pacer_->delivered(0, extra, returned);
  }
  void close() override { pacer_->close(); }

 private:
  const std::shared_ptr<rack::Pacer> pacer_;
  const std::string lack_;
  const Time deadline_;
};

Task<std::optional<size_t>> try_once(rack::Member& member, const DialledPeer& peer, Time deadline) {
  std::shared_ptr<PaidAhead> pacer;
  if (peer.rack != member.rack()) {
    pacer = std::make_shared<PaidAhead>(member, peer.rack, deadline);
    co_await pacer->acquire(kHandshakeGrant);
    pacer->delivered(0, 0, kHandshakeBytes);
  }
  const net::ConnectionPtr connection = co_await member.network().dial(peer.name, peer.address);
  if (!connection->is_open()) throw Error(Error::kUnknown, "{} has hung up", peer.address);
  const net::TcpInfo tcp = connection->tcp_info();
  if (pacer) connection->pace_with(pacer);
  const Buffer filling = Buffer::copy_of(as_bytes(std::string(tcp.segment_size, 0)));
  const auto error =
      co_await try_await(connection->call_with<proto::TestPacket>(proto::TestPacket(), filling));
  connection->close("it was only a test");
  if (!error) co_return std::nullopt;
  if (!connection->is_unheard()) throw Error(*error);
  co_return tcp.segment_size + tcp.packet_headers - kEthernetHeader;
}

}  // namespace

// The second handshake shows that the peer has not just died.
Task<std::optional<size_t>> find_lost_packet_size(rack::Member& member, DialledPeer peer,
                                                  Time deadline) {
  if (!co_await try_once(member, peer, deadline)) co_return std::nullopt;
  co_return co_await try_once(member, peer, deadline);
}

}  // namespace gangway::agent
