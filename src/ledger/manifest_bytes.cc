#include "ledger/manifest_bytes.h"

#include <fmt/format.h>

#include <vector>

namespace headwater {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Protobuf makes this on first use, under a guard that TSan can't see. So it is made before any
// thread starts.
[[maybe_unused]] const auto& kNoFields = google::protobuf::UnknownFieldSet::default_instance();

// Names what this build lacks of the message itself, and adds the messages in it to `inner`.
std::string UnknownIn(const Message& message, std::vector<const Message*>& inner) {
  const google::protobuf::Reflection& values = *message.GetReflection();
  const google::protobuf::UnknownFieldSet& unknown = values.GetUnknownFields(message);
  for (int at = 0; at < unknown.field_count(); ++at) {
    const int number = unknown.field(at).number();
    if (message.GetDescriptor()->IsReservedNumber(number)) continue;
    return fmt::format("field {} of {}", number, message.GetDescriptor()->name());
  }
  std::vector<const FieldDescriptor*> fields;
  values.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool many = field->is_repeated();
    for (int at = 0; at < (many ? values.FieldSize(message, field) : 1); ++at) {
      if (field->message_type() != nullptr) {
        inner.push_back(many ? &values.GetRepeatedMessage(message, field, at)
                             : &values.GetMessage(message, field));
        continue;
      }
      if (field->enum_type() == nullptr) break;
      const int value = many ? values.GetRepeatedEnumValue(message, field, at)
                             : values.GetEnumValue(message, field);
      if (field->enum_type()->FindValueByNumber(value) == nullptr)
        return fmt::format("value {} of {}", value, field->enum_type()->name());
    }
  }
  return "";
}

}  // namespace

proto::Manifest ManifestOf(const std::string& bytes) {
  proto::Manifest manifest;
  if (!manifest.ParseFromString(bytes)) manifest.Clear();
  return manifest;
}

Status CheckUnderstood(const proto::Manifest& manifest) {
  for (std::vector<const Message*> left{&manifest}; !left.empty();) {
    const Message& message = *left.back();
    left.pop_back();
    const std::string unknown = UnknownIn(message, left);
    if (unknown.empty()) continue;
    return Error{ErrorCode::kRefused,
                 fmt::format("entry {} of the ledger has {}, which this build doesn't know; "
                             "install the newest build that any hub has run",
                             manifest.index(), unknown)};
  }
  return {};
}

}  // namespace headwater
