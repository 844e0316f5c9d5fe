package dev.waybill.testing.client;

class DbtAdapterPart0Test extends DbtAdapterPart {
  DbtAdapterPart0Test() {
    super(0);
  }
}
