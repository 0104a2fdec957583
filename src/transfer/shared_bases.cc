#include "transfer/shared_bases.h"

#include <algorithm>

namespace gangway::transfer {

using dedup::VerifiedPages;

Task<std::optional<SharedBases>> fetch_shared_bases(Destination& destination,
                                                    const proto::Pulled& pulled,
                                                    Priority priority) {
  const proto::SimilarPages& layout = pulled.similar();
  dedup::DedupSession& session = *destination.session;
  const page::Fingerprinter fingerprinter =
      session.fingerprinter(destination.sink.isolated_tenant(), /*attempt=*/0);
  const std::vector<page::Fingerprint> fingerprints(layout.shared_bases().begin(),
                                                    layout.shared_bases().end());
  if (layout.shared_proofs_size() != layout.shared_bases_size()) co_return std::nullopt;
  IndexList local;
  std::vector<IndexList> by_holder(layout.holders_size());
  for (uint32_t i = 0; i < fingerprints.size(); ++i) {
    if (!fingerprinter.could_give(fingerprints[i]))
      throw Error(Error::kInvalid, "a base has a fingerprint of another dedup domain");
    (session.store().has_at_hand(fingerprints[i]) ? local : by_holder[layout.shared_holders(i)])
        .push_back(i);
  }

  SharedBases bases(fingerprints.size());
  const auto keep = [&](const VerifiedPages& pages) {
    for (size_t k = 0; k < pages.size(); ++k) {
      bases[pages.which[k]] = {pages.bytes.slice(k * kPageSize, kPageSize), pages.hashes[k].digest};
    }
  };
  if (!local.empty()) {
    bool damaged = false;
    std::ranges::for_each(
        co_await session.store().read(fingerprints, local, fingerprinter, priority, damaged), keep);
  }
  for (const uint32_t i : local) {
    if (bases[i].page.empty()) by_holder[layout.shared_holders(i)].push_back(i);
  }

  const auto fetch = [&](int holder) -> Task<> {
    proto::Fetch request;
    request.set_gang(session.gang().id());
    request.set_seed(fingerprinter.seed());
    request.set_without_waiting(true);
    *request.mutable_named() = layout.shared_bases();
    request.set_ticket(pulled.ticket());
    request.set_source(destination.source->peer().name);
    for (const uint32_t i : by_holder[holder]) {
      request.add_fingerprints(fingerprints[i]);
      request.add_proofs(layout.shared_proofs(i));
    }
    const auto reply = *co_await destination.call_neighbour(layout.holders(holder), request);
    const IndexList listed(reply.body.which().begin(), reply.body.which().end());
    const auto unpack = [&] {
      return VerifiedPages::unpack_listed(reply.payload, listed, by_holder[holder], fingerprints,
                                          fingerprinter);
    };
    if (const auto pages = co_await compute().run(unpack, priority)) keep(*pages);
  };
  TaskGroup all;
  for (int holder = 0; holder < layout.holders_size(); ++holder) {
    if (!by_holder[holder].empty()) all.start(fetch(holder));
  }
  co_await all.join();
  if (std::ranges::any_of(bases, &Buffer::empty, &SharedBase::page)) co_return std::nullopt;
  co_return bases;
}

}  // namespace gangway::transfer
