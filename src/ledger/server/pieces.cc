#include "ledger/server/pieces.h"

#include "net/reply_digest.h"

namespace gangway::ledger {

void fit_to_terms(const proto::CallTerms& terms, google::protobuf::MessageLite& reply,
                  proto::StoreStamp& stamp) {
  if (terms.max_reply_bytes() == 0) return;
  const std::string bytes = net::serialize_reply(reply);
  stamp.set_digest(net::digest_of_reply(bytes));
  const size_t known = terms.known_digest() == stamp.digest()
                           ? std::min<size_t>(terms.known_bytes(), bytes.size())
                           : 0;
  if (known == 0 && bytes.size() <= terms.max_reply_bytes()) return;
  reply.Clear();
  stamp.set_withheld_bytes(bytes.size());
  stamp.set_piece_offset(known);
  stamp.set_piece(bytes.substr(known, terms.max_reply_bytes()));
}

}  // namespace gangway::ledger
