#include "ledger/server/pieces.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <openssl/sha.h>

#include "base/bytes.h"

namespace gangway::ledger {
namespace {

constexpr size_t kDigestBytes = 16;

// Every control host must give the same bytes for the same reply.
std::string serialize(const google::protobuf::MessageLite& reply) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    reply.SerializeToCodedStream(&coded);
  }
  return bytes;
}

}  // namespace

void fit_to_terms(const proto::CallTerms& terms, google::protobuf::MessageLite& reply,
                  proto::StoreStamp& stamp) {
  if (terms.max_reply_bytes() == 0) return;
  const std::string bytes = serialize(reply);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(as_bytes(bytes).data(), bytes.size(), digest.data());
  stamp.set_digest(digest.data(), kDigestBytes);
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
