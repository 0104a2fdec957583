#include "transfer/destination.h"

namespace gangway::transfer {
namespace {

using Reply = net::WithPayload<proto::Fetched>;

Task<std::optional<Reply>> keep_calling(const Destination& destination, const std::string& host,
                                        const proto::Fetch& request, bool even_if_slow) {
  dedup::RackPeers& peers = destination.session->peers();
  Reply reply;
  const auto call = [&]() -> Task<> {
    reply = co_await (request.only_ask() || request.urgent()
                          ? peers.call<proto::Fetched>(host, request)
                          : peers.call_in_bulk<proto::Fetched>(host, request));
  };
  const auto gives_up = [&] { return !even_if_slow && peers.is_slow(host); };
  while (!gives_up()) {
    destination.check_not_abandoned();
    if (!peers.is_live(host) || !co_await try_await(call())) co_return reply;
    if (peers.is_live(host) && !gives_up()) co_await peers.back_off();
  }
  co_return std::nullopt;
}

}  // namespace

void Destination::check_not_abandoned() const {
  if (is_abandoned()) throw Error(Error::kFailed, "the move is over");
}

Task<Reply> Destination::call_neighbour(std::string host, proto::Fetch request) const {
  co_return *co_await keep_calling(*this, host, request, /*even_if_slow=*/true);
}

Task<std::optional<Reply>> Destination::call_unless_slow(std::string host,
                                                         proto::Fetch request) const {
  co_return co_await keep_calling(*this, host, request, /*even_if_slow=*/false);
}

}  // namespace gangway::transfer
