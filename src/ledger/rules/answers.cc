#include "ledger/rules/answers.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "base/bytes.h"
#include "base/error.h"
#include "ledger/rules/vault_keys.h"

namespace gangway::ledger {
namespace {

uint64_t signature_of(const proto::AskLibvirt& question, const std::string& key,
                      proto::LibvirtAnswer answer) {
  answer.clear_signature();
  std::string text = fmt::format("answer {:016x}", question.signatures().nonce());
  {
    google::protobuf::io::StringOutputStream appending(&text);
    google::protobuf::io::CodedOutputStream output(&appending);
    output.SetSerializationDeterministic(true);  // it has maps
    answer.SerializeToCodedStream(&output);
  }
  return load<uint64_t>(as_bytes(hmac(key, text)).data());
}

}  // namespace

void sign_answer(const proto::AskLibvirt& question, const std::string& key,
                 proto::LibvirtAnswer& answer) {
  answer.set_signature(signature_of(question, key, answer));
}

bool is_answer_of(const proto::HostRecord* host, const proto::AskLibvirt& question,
                  const proto::LibvirtAnswer& answer) {
  return host != nullptr && host->name() == answer.host() &&
         answer.signature() == signature_of(question, host->answer_key(), answer);
}

}  // namespace gangway::ledger
