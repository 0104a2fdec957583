#include "base/json.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/util/json_util.h>

#include "base/error.h"

namespace gangway {
namespace {

using google::protobuf::Message;
using Field = google::protobuf::FieldDescriptor;
using Reflection = google::protobuf::Reflection;

bool is_list(const Field* field) {  // of messages
  return field != nullptr && field->is_repeated() && !field->is_map() &&
         field->message_type() != nullptr;
}

// `index` counts only if the field is repeated.
Json value_of(const Message& message, const Field* field, int index) {
  const Reflection* reflection = message.GetReflection();
  const auto get = [&](auto single, auto repeated) {
    return field->is_repeated() ? (reflection->*repeated)(message, field, index)
                                : (reflection->*single)(message, field);
  };
  switch (field->cpp_type()) {
    case Field::CPPTYPE_BOOL:
      return get(&Reflection::GetBool, &Reflection::GetRepeatedBool);
    case Field::CPPTYPE_INT32:
      return get(&Reflection::GetInt32, &Reflection::GetRepeatedInt32);
    case Field::CPPTYPE_UINT32:
      return get(&Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    case Field::CPPTYPE_INT64:
      return get(&Reflection::GetInt64, &Reflection::GetRepeatedInt64);
    case Field::CPPTYPE_UINT64: {
      const uint64_t number = get(&Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
      return field->type() == Field::TYPE_FIXED64 ? Json(std::to_string(number)) : Json(number);
    }
    case Field::CPPTYPE_FLOAT:
      return get(&Reflection::GetFloat, &Reflection::GetRepeatedFloat);
    case Field::CPPTYPE_DOUBLE:
      return get(&Reflection::GetDouble, &Reflection::GetRepeatedDouble);
    case Field::CPPTYPE_ENUM:
      return get(&Reflection::GetEnum, &Reflection::GetRepeatedEnum)->name();
    case Field::CPPTYPE_STRING: {
      const std::string text = get(&Reflection::GetString, &Reflection::GetRepeatedString);
      return field->type() == Field::TYPE_BYTES ? absl::Base64Escape(text) : text;
    }
    case Field::CPPTYPE_MESSAGE:
      break;
  }
  return to_json(field->is_repeated() ? reflection->GetRepeatedMessage(message, field, index)
                                      : reflection->GetMessage(message, field));
}

Json values_of(const Message& message, const Field* field) {
  Json values = field->is_map() ? Json::object() : Json::array();
  for (int i = 0; i < message.GetReflection()->FieldSize(message, field); ++i) {
    Json value = value_of(message, field, i);
    if (field->is_map()) {
      values[value["key"].get<std::string>()] = value["value"];
    } else {
      values.push_back(std::move(value));
    }
  }
  return values;
}

using Parsed = nlohmann::json;  // an ordered object would copy its values as it grows

void read_fields(const Parsed& object, Message& message);

// The inverse of value_of().
void read_value(const Parsed& value, Message& message, const Field* field) {
  const Reflection* reflection = message.GetReflection();
  const auto put = [&](auto single, auto repeated, auto content) {
    (reflection->*(field->is_repeated() ? repeated : single))(&message, field, std::move(content));
  };
  switch (field->cpp_type()) {
    case Field::CPPTYPE_BOOL:
      return put(&Reflection::SetBool, &Reflection::AddBool, value.get<bool>());
    case Field::CPPTYPE_INT32:
      return put(&Reflection::SetInt32, &Reflection::AddInt32, value.get<int32_t>());
    case Field::CPPTYPE_UINT32:
      return put(&Reflection::SetUInt32, &Reflection::AddUInt32, value.get<uint32_t>());
    case Field::CPPTYPE_INT64:
      return put(&Reflection::SetInt64, &Reflection::AddInt64, value.get<int64_t>());
    case Field::CPPTYPE_UINT64:
      return put(
          &Reflection::SetUInt64, &Reflection::AddUInt64,
          (value.is_string() ? Parsed::parse(value.get<std::string>()) : value).get<uint64_t>());
    case Field::CPPTYPE_FLOAT:
      return put(&Reflection::SetFloat, &Reflection::AddFloat, value.get<float>());
    case Field::CPPTYPE_DOUBLE:
      return put(&Reflection::SetDouble, &Reflection::AddDouble, value.get<double>());
    case Field::CPPTYPE_ENUM:
      if (const auto* known = field->enum_type()->FindValueByName(value.get<std::string>()))
        put(&Reflection::SetEnum, &Reflection::AddEnum, known);
      return;
    case Field::CPPTYPE_STRING: {
      std::string text = value.get<std::string>();
      if (field->type() == Field::TYPE_BYTES) absl::Base64Unescape(std::string(text), &text);
      return put(&Reflection::SetString, &Reflection::AddString, std::move(text));
    }
    case Field::CPPTYPE_MESSAGE:
      return read_fields(value, field->is_repeated()
                                    ? *reflection->AddMessage(&message, field)
                                    : *reflection->MutableMessage(&message, field));
  }
}

void read_fields(const Parsed& object, Message& message) {
  for (const auto& [name, value] : object.get_ref<const Parsed::object_t&>()) {
    const Field* field = message.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr || value.is_null()) continue;
    if (field->is_map()) {
      for (const auto& [key, each] : value.get_ref<const Parsed::object_t&>())
        read_value({{"key", key}, {"value", each}}, message, field);
    } else if (field->is_repeated()) {
      for (const Parsed& each : value.get_ref<const Parsed::array_t&>())
        read_value(each, message, field);
    } else {
      read_value(value, message, field);
    }
  }
}

// The entries of a list are taken as they are parsed, since a tree of them all costs twice as much.
void read_text(std::string_view text, Message& message) {
  const Field* field = nullptr;
  const auto keeps = [&](int depth, Parsed::parse_event_t event, Parsed& parsed) {
    if (depth == 1 && event == Parsed::parse_event_t::key)
      field = message.GetDescriptor()->FindFieldByName(parsed.get<std::string>());
    if (depth != 2 || event != Parsed::parse_event_t::object_end || !is_list(field)) return true;
    read_value(parsed, message, field);
    return false;
  };
  read_fields(Parsed::parse(text, keeps), message);
}

// Protobuf limits the depth of objects, and this enters no list within a list.
bool has_null_or_list_in_list(const Parsed& value) {
  return value.is_structured() && std::ranges::any_of(value, [&](const Parsed& each) {
           return (value.is_array() && (each.is_null() || each.is_array())) ||
                  has_null_or_list_in_list(each);
         });
}

}  // namespace

static Json object_of(const Message& message, bool with_lists) {
  // An ordered object copies all its values as it grows, and searches them for each new key.
  Json::object_t object;
  object.reserve(message.GetDescriptor()->field_count());
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const Field* field = message.GetDescriptor()->field(i);
    if (field->is_repeated()) {
      object.emplace_back(field->name(),
                          with_lists || !is_list(field) ? values_of(message, field) : Json());
    } else if (field->containing_oneof() == nullptr ||
               message.GetReflection()->HasField(message, field)) {
      object.emplace_back(field->name(), value_of(message, field, 0));
    }
  }
  return object;
}

Json to_json(const Message& message) { return object_of(message, /*with_lists=*/true); }

std::string print_list(const Message& message, const std::string& name, int indent) {
  const Field* field = message.GetDescriptor()->FindFieldByName(name);
  const size_t end = indent < 0 ? 1 : 2;  // "]", perhaps on a line of its own
  std::string text = "[]";
  for (int i = 0; i < message.GetReflection()->FieldSize(message, field); ++i) {
    Json alone = Json::array();
    alone.push_back(value_of(message, field, i));
    std::string entry = print_json(alone, indent);
    if (i > 0) entry[0] = ',';
    text.resize(i > 0 ? text.size() - end : 0);
    text += entry;
  }
  return text;
}

std::string print_message(const Message& message) {
  std::string text = "{";
  const Json object = object_of(message, /*with_lists=*/false);
  for (const auto& [name, value] : object.get_ref<const Json::object_t&>()) {
    text += fmt::format("{}\"{}\":", text.size() > 1 ? "," : "", name);
    text += is_list(message.GetDescriptor()->FindFieldByName(name)) ? print_list(message, name)
                                                                    : print_json(value);
  }
  return text + "}";
}

std::string print_json(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

void parse_json(std::string_view text, Message& message, UnknownFields unknown) {
  const auto failure = [&](std::string_view why) {
    return Error(Error::kInvalid, "reading JSON as a {}: {:.300}", message.GetDescriptor()->name(),
                 why);
  };
  if (unknown == UnknownFields::kIgnore) {
    try {
      message.Clear();
      return read_text(text, message);
    } catch (const Json::exception& error) {
      throw failure(error.what());
    }
  }
  google::protobuf::util::JsonParseOptions options;
  options.case_insensitive_enum_parsing = true;
  const auto status =
      google::protobuf::util::JsonStringToMessage({text.data(), text.size()}, &message, options);
  if (!status.ok()) throw failure(status.message().ToString());
  // Protobuf drops nulls and flattens lists, and an empty list often means every rack or guest.
  const Parsed parsed = Parsed::parse(text, nullptr, /*allow_exceptions=*/false);
  if (parsed.is_discarded()) throw failure("it has single quotes, a spare comma or the like");
  if (has_null_or_list_in_list(parsed)) throw failure("a list has a null, or another list");
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const Field* field = message.GetDescriptor()->field(i);
    for (const std::string& name : {field->name(), field->json_name()}) {
      if (field->is_repeated() && parsed.contains(name) && parsed.at(name).is_null())
        throw failure(fmt::format("`{}` is null; give a list, or leave it out", name));
    }
  }
}

}  // namespace gangway
