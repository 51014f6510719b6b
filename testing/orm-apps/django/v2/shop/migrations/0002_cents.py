from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]

    operations = [
        migrations.RemoveConstraint("order", "positive_total"),
        migrations.RenameField("order", "customer", "customer_name"),
        migrations.RemoveField("order", "total"),
        migrations.RemoveField("order", "fax"),
        migrations.AddField("order", "total_cents", models.BigIntegerField(default=0), preserve_default=False),
        migrations.AddField("order", "currency", models.CharField(max_length=3, default=""), preserve_default=False),
        migrations.AddConstraint(
            "order", models.CheckConstraint(name="positive_cents", condition=models.Q(total_cents__gte=0))
        ),
    ]

    def apply(self, state, schema_editor, collect_sql=False):
        connection = schema_editor.connection
        with connection.cursor() as cursor:
            columns = connection.introspection.get_table_description(cursor, "orders")
            if any(column.name == "total_cents" for column in columns):
                return self.mutate_state(state)  # twoshape changes the table.
            cursor.execute("SELECT 1 FROM orders LIMIT 1")
            if cursor.fetchone():
                raise RuntimeError("table orders has rows; start its twoshape plan first")
        return super().apply(state, schema_editor, collect_sql)
