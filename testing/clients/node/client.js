// KafkaJS, behind the command line of testing/clients/README.md.

const readline = require('node:readline')
const { CompressionTypes, Kafka, Partitioners, logLevel } = require('kafkajs')

const [command, bootstrap, topic, ...options] = process.argv.slice(2)
const settings = {
  brokers: bootstrap.split(','),
  clientId: process.env.CLIENT_ID,
  logLevel: logLevel.WARN,
  logCreator: () => entry => console.error(JSON.stringify(entry.log)),
}
const kafka = new Kafka(settings)
const input = () => readline.createInterface({ input: process.stdin })

async function produce(codec, transactionalId) {
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec]
  const producer = kafka.producer({
    idempotent: true,
    transactionalId,
    createPartitioner: Partitioners.DefaultPartitioner,
    retry: process.env.DEFAULT_RETRIES ? undefined : { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 },
  })
  await producer.connect()
  let sender = producer
  // KafkaJS does no batching of its own, and tells only each batch's first offset.
  for await (const line of input()) {
    if (line === 'begin') {
      sender = await producer.transaction()
    } else if (line === 'commit' || line === 'abort') {
      await sender[line]()
    } else if (line.startsWith('offset ')) {
      const partitions = [{ partition: 0, offset: line.split(' ')[1] }]
      await sender.sendOffsets({ consumerGroupId: transactionalId, topics: [{ topic, partitions }] })
    } else if (line.startsWith('spread ')) {
      await sender.send({ topic, compression, messages: line.split(' ').slice(1).map(value => ({ value })) })
    } else {
      const [written] = await sender.send({ topic, compression, messages: [{ key: line, value: line }] })
      console.log(written.partition, written.baseOffset, line)
    }
  }
  await producer.disconnect()
}

// Gives up on a record after two short tries, says what became of it, and goes on with the next.
async function produceImpatiently() {
  const impatient = new Kafka({ ...settings, requestTimeout: 2000 })
  const producer = impatient.producer({ idempotent: true, retry: { retries: 1 } })
  await producer.connect()
  for await (const line of input()) {
    const sent = producer.send({ topic, messages: [{ key: line, value: line, partition: 0 }] })
    console.log(await sent.then(() => 'stored', () => 'failed'), line)
  }
  await producer.disconnect()
}

async function consume(groupId) {
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 500 })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ partition, message }) => console.log(partition, message.offset, `${message.value}`),
  })
  for await (const _ of input());
  await consumer.disconnect()
}

/** @returns {Promise<void>} */
async function administer() {
  const admin = kafka.admin()
  await admin.connect()
  for await (const line of input()) {
    const [verb, topic, groupId, offset] = line.split(' ')
    if (verb === 'create') {
      // Its wait for leaders fails at a broker that has yet to hear of the topic, also with Kafka.
      const topics = [{ topic, numPartitions: 1, replicationFactor: 3 }]
      if (!(await admin.createTopics({ topics, waitForLeaders: false }))) throw new Error(`${topic} exists`)
    } else if (verb === 'delete') {
      await admin.deleteTopics({ topics: [topic] })
    } else if (verb === 'set-offset') {
      await admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset }] })
    } else if (verb === 'purge') {
      await admin.deleteTopicRecords({ topic, partitions: [{ partition: 0, offset: '-1' }] })
    } else {
      await admin.listGroups()
    }
    console.log(line)
  }
  await admin.disconnect()
}

;({ produce, consume, administer, 'produce-impatiently': produceImpatiently })[command](...options).then(() => process.exit())
