#include "net/reply_digest.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <openssl/sha.h>

#include "base/bytes.h"

namespace gangway::net {

std::string serialize_reply(const google::protobuf::MessageLite& reply) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    reply.SerializeToCodedStream(&coded);
  }
  return bytes;
}

std::string digest_of_reply(const std::string& bytes) {
  constexpr size_t kDigestBytes = 16;
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(as_bytes(bytes).data(), bytes.size(), digest.data());
  return {digest.begin(), digest.begin() + kDigestBytes};
}

}  // namespace gangway::net
